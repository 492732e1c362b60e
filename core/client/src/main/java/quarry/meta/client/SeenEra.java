package quarry.meta.client;

import java.util.concurrent.atomic.AtomicReference;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * The newest index whose era a session has been told. Its requests send both back, so that a node
 * can tell if the voters have since gone back to old disks. Safe on any thread.
 */
final class SeenEra {
  private record Mark(long index, long era) {}

  private final AtomicReference<Mark> newest = new AtomicReference<>(new Mark(0, 0));

  Request.Builder addTo(Request.Builder request) {
    Mark mark = newest.get();
    return request.setSeenIndex(mark.index()).setSeenEra(mark.era());
  }

  void onReply(Request request, Reply reply) {
    for (Mark mark = newest.get(); leadsOn(mark, request, reply); mark = newest.get()) {
      if (newest.compareAndSet(mark, new Mark(reply.getIndex(), reply.getEra()))) {
        return;
      }
    }
  }

  /** The reply to a request with an older mark may be of a log that forked between the two. */
  private static boolean leadsOn(Mark mark, Request request, Reply reply) {
    return reply.getEra() != 0
        && reply.getIndex() > mark.index()
        && (reply.getEra() == mark.era() || request.getSeenIndex() == mark.index());
  }
}
