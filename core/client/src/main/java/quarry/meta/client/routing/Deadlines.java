package quarry.meta.client.routing;

import java.util.concurrent.TimeUnit;

/**
 * Knows the earliest deadline that any call may have, so that calls are searched for late ones only
 * when there can be one: about once per timeout, however many are in flight.
 */
final class Deadlines {
  /** While calls keep timing out, they are ended in groups this far apart. */
  private static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private boolean any;
  private long earliest;
  private long searchedAt;

  Deadlines(long now) {
    this.searchedAt = now;
  }

  void add(Call call) {
    earliest = any && earliest - call.deadline < 0 ? earliest : call.deadline;
    any = true;
  }

  /** If this returns true, every call must be shown to {@link #isLate}. */
  boolean beginSearch(long now) {
    if (!any || now - earliest < 0 || now - searchedAt < MIN_GAP_NANOS) {
      return false;
    }
    any = false;
    searchedAt = now;
    return true;
  }

  boolean isLate(Call call, long now) {
    boolean late = now - call.deadline >= 0;
    if (!late) {
      add(call);
    }
    return late;
  }
}
