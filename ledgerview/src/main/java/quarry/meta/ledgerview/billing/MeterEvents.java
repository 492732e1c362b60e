package quarry.meta.ledgerview.billing;

import quarry.meta.ledgerview.mirror.MirrorEvents;

/** What a {@link MeterMirror} has to tell its host, besides what any mirror has. */
public interface MeterEvents extends MirrorEvents {
  /** A commit has made so many periods visible, perhaps none. */
  default void closed(long complete, long incomplete) {}

  /** Something that the people who bill should know of, such as a gap. */
  default void warned(String message) {}
}
