package quarry.meta.client.routing;

import org.jspecify.annotations.Nullable;

/** One sending of a call on one connection. */
final class Attempt {
  final long id;
  final Call call;
  final Link link;
  final long sentAt;

  /** Whether its slowness has caused a further attempt. */
  boolean hedged;

  /** Whether it went to a former leader, so that the call has moved on without its answer. */
  boolean superseded;

  // The neighbours in InFlight's order of sending.
  @Nullable Attempt older;
  @Nullable Attempt newer;

  Attempt(long id, Call call, Link link, long sentAt) {
    this.id = id;
    this.call = call;
    this.link = link;
    this.sentAt = sentAt;
  }
}
