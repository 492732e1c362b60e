package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.VoterState;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SummaryPage;
import quarry.meta.simulation.disk.Disk;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * P6: whatever happens to nodes and disks, there is one leader in a term, one entry at a committed
 * index, and one right answer at that index; and a voter promises only what is on its disk.
 */
final class OneHistory {
  static final String NAME = "P6 one history";

  private final World world;
  private final History history;
  private final Map<Long, ByteString> leaderStartIds = new HashMap<>();
  private final Set<Long> realCampaigns = new HashSet<>();
  private long highestLedTerm;

  OneHistory(World world, History history) {
    this.world = world;
    this.history = history;
  }

  long highestLedTerm() {
    return highestLedTerm;
  }

  void requireCommitted(String node, long index, long hash) {
    Violation.unless(
        history.step(index).hash() == hash,
        NAME,
        () -> node + " has committed a different entry at index " + index);
  }

  void onSent(String node, RaftMessage message, Disk disk) {
    if (message.hasHeartbeat() || message.hasAppend()) {
      onLeading(node, message);
    } else if (message.hasVoteRequest() && !message.getVoteRequest().getPreVote()) {
      realCampaigns.add(message.getVoteRequest().getCampaign());
    } else if (message.getVote().getGranted()
        && realCampaigns.contains(message.getVote().getCampaign())) {
      VoterState saved = disk.voterState();
      Violation.unless(
          saved.getTerm() == message.getTerm()
              && saved.getVotedForStartId().equals(message.getAskerStartId()),
          NAME,
          () -> node + " cast a vote that is not on its disk");
    }
  }

  /** Each change must start from the record that the one before it left. */
  void checkChanges(History.Step step) {
    for (int i = 0; i < step.changes().size(); i++) {
      Change change = step.changes().get(i);
      History.Contents before = step.stages().get(i);
      boolean exists = before.buckets().contains(change.getBucket());
      boolean follows =
          switch (change.getKind()) {
            case BUCKET_CREATED -> !exists;
            case UPLOAD -> exists;
            case PARTS_FREED -> true;
            case OLD_VERSION ->
                exists
                    && before
                        .oldAt(History.path(change.getBucket(), change.getKey()))
                        .getOrDefault(
                            ExactVersions.rankIn(change), ObjectRecord.getDefaultInstance())
                        .equals(change.getBefore());
            case BUCKET_DELETED ->
                exists
                    && before.isEmpty(change.getBucket())
                    && !before.configs().containsKey(change.getBucket());
            case BUCKET_UPDATED ->
                exists && before.config(change.getBucket()).equals(change.getConfigBefore());
            default ->
                exists
                    && before
                        .etag(change.getBucket(), change.getKey())
                        .equals(change.getBefore().getEtag());
          };
      Violation.unless(follows, NAME, () -> "decided against the wrong state: " + change);
    }
  }

  void checkAnswer(ServedRead read) {
    Request request = read.request();
    if (!request.hasStat() && !request.hasListObjects() && !request.hasSummarize()) {
      return;
    }
    String expected = expectedAnswer(request, history.contentsAt(read.reply().getIndex()));
    String actual = actualAnswer(request, read.reply());
    Violation.unless(
        actual.equals(expected),
        NAME,
        () ->
            "%s answered %s at index %d, and not %s"
                .formatted(read.node(), actual, read.reply().getIndex(), expected));
  }

  private void onLeading(String node, RaftMessage message) {
    ByteString startId = message.getSender().getStartId();
    ByteString first = leaderStartIds.putIfAbsent(message.getTerm(), startId);
    if (first == null) {
      world.hit(message.getSender().getVerified() ? Probe.ELECTED : Probe.UNVERIFIED_LEADER, node);
    } else if (message.getTerm() < highestLedTerm) {
      world.hit(Probe.TWO_LEADERS_AT_ONCE, node);
    }
    highestLedTerm = Math.max(highestLedTerm, message.getTerm());
    Violation.unless(
        first == null || first.equals(startId),
        NAME,
        () -> node + " is the second leader of term " + message.getTerm());
  }

  private static String expectedAnswer(Request request, History.Contents contents) {
    String bucket = Operations.of(request).bucket(request);
    if (!contents.buckets().contains(bucket)) {
      return ErrorCode.NO_SUCH_BUCKET.name();
    }
    if (request.hasSummarize()) {
      Collection<ObjectRecord> all = contents.in(bucket).values();
      return all.size() + " objects, " + all.stream().mapToLong(ObjectRecord::getSize).sum();
    } else if (request.hasListObjects()) {
      // The workload's globs are regular expressions too.
      String glob = request.getListObjects().getGlob().toStringUtf8();
      Map<String, ObjectRecord> listed = new TreeMap<>(contents.in(bucket));
      listed.keySet().removeIf(path -> !glob.isEmpty() && !path.matches(bucket + "/" + glob));
      return etags(listed.values());
    }
    String etag = contents.etag(bucket, request.getStat().getKey());
    return etag.isEmpty() ? ErrorCode.NO_SUCH_KEY.name() : etag;
  }

  private static String actualAnswer(Request request, Reply reply) {
    if (reply.getError() != ErrorCode.OK) {
      return reply.getError().name();
    }
    try {
      if (request.hasSummarize()) {
        SummaryPage page = SummaryPage.parseFrom(reply.getBody());
        return page.getObjects() + " objects, " + new BigInteger(1, page.getBytes().toByteArray());
      }
      return request.hasStat()
          ? ObjectRecord.parseFrom(reply.getBody()).getEtag()
          : etags(ObjectPage.parseFrom(reply.getBody()).getObjectsList());
    } catch (InvalidProtocolBufferException e) {
      return e.toString();
    }
  }

  private static String etags(Collection<ObjectRecord> records) {
    return records.stream().map(ObjectRecord::getEtag).toList().toString();
  }
}
