package quarry.meta.ledgerview.billing;

import quarry.meta.ledgerview.mirror.MirrorEvents;

/** What a {@link MeterMirror} has to tell its host, besides what any mirror has. */
public interface MeterEvents extends MirrorEvents {
  /** The period's rows have become visible. */
  default void closed(ClosedPeriod period) {}

  /** Something that the people who bill should know of, such as a gap. */
  default void warned(String message) {}
}
