package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.VersionPage;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.World;

/**
 * Each write changes its key's versions as S3's would, and a listing of versions is the model's at
 * its index.
 */
final class ExactVersions {
  private static final String NAME = "versions";

  private ExactVersions() {}

  static long rankIn(Change change) {
    return VersionIds.rank(change.hasAfter() ? change.getAfter() : change.getBefore());
  }

  /**
   * Whether a change of an object makes an old version current. A new version's id is its version.
   */
  static boolean uncovers(Change change) {
    ObjectRecord after = change.getAfter();
    return after.getNullRank() != 0
        || (after.getVersionId() != 0 && after.getVersionId() != after.getVersion());
  }

  /**
   * After each entry, a key's ids are distinct and in order, and its newest version is current or a
   * marker.
   */
  static void onCommitted(History.Step step, World world) {
    History.Contents after = step.stages().getLast();
    for (Change change : step.changes()) {
      List<ObjectRecord> versions = after.versionsOf(change.getBucket(), change.getKey());
      boolean hasCurrent = after.get(change.getBucket(), change.getKey()).getVersion() != 0;
      List<Long> ranks = versions.stream().map(VersionIds::rank).toList();
      Violation.unless(
          versions.isEmpty()
              || (hasCurrent != versions.getFirst().getDeleteMarker()
                  && versions.stream().map(ObjectRecord::getVersionId).distinct().count()
                      == versions.size()
                  && ranks.equals(ranks.stream().sorted(Comparator.reverseOrder()).toList())),
          NAME,
          () -> change + " leaves " + versions);
      if (change.getKind() == Change.Kind.OBJECT && uncovers(change)) {
        world.hit(
            change.getAfter().getVersionId() == 0
                ? Probe.NULL_VERSION_UNCOVERED
                : Probe.VERSION_UNCOVERED,
            "history");
      }
    }
  }

  /** Some stretch of a successful write's entry must do to its key just what the reply says. */
  static void requireEffect(Write write, Reply reply, History.Step step) {
    List<BatchOp> ops = Writes.operations(write);
    if (!(write.hasPut() || write.hasDelete() || write.hasCopy())) {
      return;
    }
    WriteResult result = parse(WriteResult.parser(), reply);
    ByteString key = Writes.target(ops.getFirst());
    List<History.Contents> stages = step.stages();
    boolean isTrue = false;
    for (int i = 0; i < stages.size() && !isTrue; i++) {
      List<Long> expected = idsAfter(write, result, stages.get(i), key);
      isTrue =
          stages.subList(i, stages.size()).stream()
              .anyMatch(later -> ids(later, write, key).equals(expected));
    }
    Violation.unless(
        isTrue,
        NAME,
        () -> write + " was told " + result + ", but its entry has " + step.changes());
  }

  /** Null if the write cannot have had this result on these contents. */
  private static @Nullable List<Long> idsAfter(
      Write write, WriteResult result, History.Contents before, ByteString key) {
    Versioning versioning = before.config(write.getBucket()).getVersioning();
    List<Long> ids = new ArrayList<>(ids(before, write, key));
    if (write.getDelete().hasVersionId()) {
      ids.removeIf(each -> each == write.getDelete().getVersionId());
      return ids;
    }
    long id = versioning == Versioning.VERSIONING_ENABLED ? result.getVersion() : 0;
    ids.removeIf(each -> each == id);
    boolean isVersioned = versioning != Versioning.UNVERSIONED;
    if (isVersioned || !write.hasDelete()) {
      ids.addFirst(id);
    }
    return result.hasVersionId() == isVersioned
            && result.getVersionId() == id
            && result.getDeleteMarker() == (isVersioned && write.hasDelete())
        ? ids
        : null;
  }

  static void check(ServedRead read, History history) {
    if (!read.request().hasListVersions() || read.reply().getError() != ErrorCode.OK) {
      return;
    }
    ListVersions asked = read.request().getListVersions();
    List<ObjectRecord> stored =
        history
            .contentsAt(read.reply().getIndex())
            .versionsOf(asked.getBucket(), asked.getPrefix());
    List<String> expected =
        stored.stream().map(each -> describe(each, each.equals(stored.getFirst()))).toList();
    List<String> told =
        parse(VersionPage.parser(), read.reply()).getVersionsList().stream()
            .map(each -> describe(each, each.getLatest()))
            .toList();
    Violation.unless(
        told.equals(expected),
        NAME,
        () -> "%s answered %s with %s, and not %s".formatted(read.node(), asked, told, expected));
  }

  private static List<Long> ids(History.Contents contents, Write write, ByteString key) {
    return contents.versionsOf(write.getBucket(), key).stream()
        .map(ObjectRecord::getVersionId)
        .toList();
  }

  private static String describe(ObjectRecord version, boolean isLatest) {
    return "%d %s %s %s"
        .formatted(version.getVersionId(), version.getEtag(), version.getDeleteMarker(), isLatest);
  }

  private static <T> T parse(Parser<T> parser, Reply reply) {
    try {
      return parser.parseFrom(reply.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
