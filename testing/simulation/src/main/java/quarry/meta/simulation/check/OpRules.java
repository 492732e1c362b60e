package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.world.Violation;

/** What the manual says of each operation on an object. A missing record has version 0. */
final class OpRules {
  private OpRules() {}

  static ErrorCode decide(BatchOp op, String bucket, History.Contents contents) {
    ObjectRecord target = contents.get(bucket, Writes.target(op));
    Patch patch = op.getPatch();
    Check check = op.getCheck();
    return switch (op.getOpCase()) {
      case PUT -> decide(op.getPut(), target);
      case RENAME -> decide(op.getRename(), contents.get(bucket, op.getRename().getKey()), target);
      case COPY ->
          decide(Writes.asRename(op.getCopy()), contents.sourceOf(op.getCopy(), bucket), target);
      case PATCH ->
          test(
              target,
              false,
              true,
              !patch.hasIfMatch() || patch.getIfMatch().equals(target.getEtag()));
      case CHECK ->
          test(
              target,
              check.getIfAbsent(),
              !check.getIfAbsent(),
              !check.hasIfVersion() || check.getIfVersion() == target.getVersion());
      default -> test(target, false, op.getDelete().getIfExists(), true);
    };
  }

  static ErrorCode decide(Put put, ObjectRecord current) {
    return test(
        current,
        put.getIfAbsent(),
        put.getIfExists() || put.hasIfMatch() || put.hasIfVersion(),
        (!put.hasIfMatch() || put.getIfMatch().equals(current.getEtag()))
            && (!put.hasIfVersion() || put.getIfVersion() == current.getVersion()));
  }

  private static ErrorCode decide(Rename rename, ObjectRecord source, ObjectRecord target) {
    return test(
        source,
        false,
        true,
        (!rename.hasIfVersion() || rename.getIfVersion() == source.getVersion())
            && (!rename.hasIfTargetMatch() || rename.getIfTargetMatch().equals(target.getEtag())));
  }

  private static ErrorCode test(
      ObjectRecord current, boolean ifAbsent, boolean ifExists, boolean matches) {
    if (current.getVersion() == 0) {
      return ifExists ? ErrorCode.NO_SUCH_KEY : ErrorCode.OK;
    }
    return !ifAbsent && matches ? ErrorCode.OK : ErrorCode.PRECONDITION_FAILED;
  }

  /** The entry of a write that succeeded has its patches, and its renames that keep their times. */
  static void requireEffects(Write write, History.Step step) {
    for (BatchOp op : Writes.operations(write)) {
      Violation.unless(
          !(op.hasPatch() || op.getRename().getKeepModified())
              || IntStream.range(0, step.changes().size()).anyMatch(i -> isEffect(op, step, i)),
          OneHistory.NAME,
          () -> op + " succeeded, but its entry has " + step.changes());
      Violation.unless(
          !op.hasCopy()
              || IntStream.range(0, step.changes().size())
                  .anyMatch(i -> isCopy(op.getCopy(), Writes.bucket(write, op), step, i)),
          OneHistory.NAME,
          () -> op + " succeeded, but its entry has " + step.changes());
    }
  }

  private static boolean isCopy(Copy copy, String bucket, History.Step step, int at) {
    Change change = step.changes().get(at);
    ObjectRecord source = step.stages().get(at).sourceOf(copy, bucket);
    ObjectRecord after = change.getAfter();
    return change.getKind() == Change.Kind.OBJECT
        && change.getBucket().equals(bucket)
        && change.getKey().equals(copy.getTo())
        && after.getVersion() > source.getVersion()
        && after.equals(
            source.toBuilder()
                .setVersion(after.getVersion())
                .setModifiedMs(step.timeMs())
                .clearPlacedMs()
                .setVersionId(
                    step.stages().get(at).config(bucket).getVersioning()
                            == Versioning.VERSIONING_ENABLED
                        ? after.getVersion()
                        : 0)
                .clearNullRank()
                .build());
  }

  private static boolean isEffect(BatchOp op, History.Step step, int at) {
    List<Change> changes = step.changes();
    Change change = changes.get(at);
    ObjectRecord.Builder expected = change.getBefore().toBuilder();
    if (op.hasPatch()) {
      expected.setAttributes(op.getPatch().getAttributes());
    } else {
      expected.setPlacedMs(step.timeMs());
    }
    ByteString target = op.hasPatch() ? change.getKey() : change.getMovedTo();
    if (!target.equals(Writes.target(op))) {
      return false;
    }
    ObjectRecord after = changes.get(op.hasPatch() ? at : at + 1).getAfter();
    return after.getVersion() > expected.getVersion()
        && after.equals(expected.setVersion(after.getVersion()).build());
  }
}
