package quarry.meta.client.routing;

import org.jspecify.annotations.Nullable;

/** One sending of a call on one connection. */
final class Attempt {
  final long id;
  final Call call;
  final Link link;
  final long sentAt;

  /** {@link ReadWindow#answers} of its node at that time. */
  int answersBefore;

  /** Whether its slowness has caused a further attempt. */
  boolean hedged;

  /** Whether it is a read that has outlasted its call's patience, so that its node seems hung. */
  boolean overdue;

  /** Whether it went to a former leader, so that the call has moved on without its answer. */
  boolean superseded;

  /** The window that counts it, unless it is no write of the session or has been superseded. */
  @Nullable WriteWindow window;

  /** How many keys that window counted when it was sent. */
  int keysAhead;

  // The neighbours in InFlight's order of sending.
  @Nullable Attempt older;
  @Nullable Attempt newer;

  Attempt(long id, Call call, Link link, long sentAt) {
    this.id = id;
    this.call = call;
    this.link = link;
    this.sentAt = sentAt;
  }

  /** Holds a long wait against the node, once. Returns {@link #overdue}. */
  boolean checkOverdue(long now) {
    if (!overdue && call.isRead() && now - sentAt > patienceNanos()) {
      overdue = true;
      call.overdueAttempts++;
      call.onFailedAt(link.remote);
      link.remote.onOverdue(now);
    }
    return overdue;
  }

  /** Whether its node's last answer gave no reason to expect so long a wait. */
  boolean isUnexplained() {
    return link.remote.excusedNanos() < call.patienceNanos();
  }

  private long patienceNanos() {
    long usual = call.patienceNanos();
    return Math.max(usual, Math.min(2 * usual, link.remote.excusedNanos()));
  }
}
