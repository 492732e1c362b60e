package quarry.meta.consensus.raft;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import quarry.meta.consensus.Watermark;
import quarry.meta.consensus.wire.Membership;

/** The proofs that keep a candidate's log from being elected, and what an operator can do. */
final class Objections {
  private record Objection(String witness, boolean ofVoter, Watermark entry) {}

  private final Set<Watermark> discarded;
  private final List<Objection> all = new ArrayList<>();

  /** Takes the names that this start was given. The next start must be given them again. */
  Objections(Set<Watermark> discarded) {
    this.discarded = discarded;
  }

  void add(String witness, boolean ofVoter, Watermark entry) {
    all.add(new Objection(witness, ofVoter, entry));
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** Empty if there is no objection. */
  String advice(Membership membership) {
    if (all.isEmpty()) {
      return "";
    }
    return describe(membership)
        + " To give those writes up for good, restart every voter once with --discard-writes "
        + Stream.concat(discarded.stream(), all.stream().map(Objection::entry))
            .map(Watermark::name)
            .distinct()
            .sorted()
            .collect(joining(","));
  }

  private String describe(Membership membership) {
    Objection furthest =
        all.stream().max(Comparator.comparingLong(each -> each.entry().index())).orElseThrow();
    if (!furthest.ofVoter()) {
      return String.format(
          Locale.ROOT,
          "Listener %1$s has committed entry %2$d, which this log lacks. Unless another voter has"
              + " it, the voters run on old copies. Start the missing voters, or bring back the"
              + " newest disks. If they are gone, stop every node, run 'quarry-meta backup FILE"
              + " --data-dir FOLDER' on %1$s, and restore that file.",
          furthest.witness(),
          furthest.entry().index());
    }
    String voters =
        all.stream()
            .filter(Objection::ofVoter)
            .map(Objection::witness)
            .distinct()
            .collect(joining(", "));
    return "This log lacks committed entries that %s had".formatted(voters)
        + (furthest.entry().speaksOf(membership)
            ? "."
            : " in a cluster that ran after this folder was made.")
        + " Unless another voter has them, the voters run on old or wrong folders. Bring back the"
        + " newest disks, or restore a backup into a new cluster.";
  }
}
