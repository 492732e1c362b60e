package quarry.meta.faults.inject;

import java.io.IOException;
import java.util.List;

/**
 * A fault that is in force.
 *
 * @param targets the processes that it befell, and any detail worth recording
 * @param cutOff the nodes that it keeps from every majority of the voters
 * @param sparesMajority whether the cluster must go on serving, if this is its only fault
 */
record Injury(List<String> targets, List<String> cutOff, boolean sparesMajority, Cure cure) {
  /** Ends a fault. */
  interface Cure {
    void apply() throws IOException, InterruptedException;
  }

  static Injury survivable(List<String> targets, Cure cure) {
    return new Injury(targets, List.of(), true, cure);
  }

  static Injury outage(List<String> targets, Cure cure) {
    return new Injury(targets, List.of(), false, cure);
  }
}
