package quarry.meta.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The share of this machine's TCP segments that it has to send again. TCP mends most losses on a
 * busy connection at once, so round trips between voters hardly show them, while each loss on a
 * quiet connection holds up a read or a write.
 */
final class PacketLoss {
  /** On an idle machine, a few attempts on a node that is down must not look like loss. */
  private static final long LEAST_SEGMENTS = 1000;

  private final Path counters;
  private long sent;
  private long resent;
  private double lastShare;

  PacketLoss(Path counters) {
    this.counters = counters;
  }

  /** The lower of the last two intervals' shares, so that one burst counts for nothing. */
  double sample() {
    List<List<String>> tcp;
    try {
      tcp =
          Files.readAllLines(counters).stream()
              .filter(line -> line.startsWith("Tcp: "))
              .map(line -> List.of(line.split(" ", -1)))
              .toList();
    } catch (IOException notLinux) {
      return 0;
    }
    if (tcp.size() < 2) {
      return 0;
    }
    long sentNow = Long.parseLong(tcp.get(1).get(tcp.get(0).indexOf("OutSegs")));
    long resentNow = Long.parseLong(tcp.get(1).get(tcp.get(0).indexOf("RetransSegs")));
    double share = (double) (resentNow - resent) / Math.max(LEAST_SEGMENTS, sentNow - sent);
    double lasting = Math.clamp(Math.min(share, lastShare), 0, 1);
    sent = sentNow;
    resent = resentNow;
    lastShare = share;
    return lasting;
  }
}
