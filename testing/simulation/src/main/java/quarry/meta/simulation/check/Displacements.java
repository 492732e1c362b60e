package quarry.meta.simulation.check;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.List;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.simulation.world.Violation;

/** Whoever frees the data of displaced records is told of exactly those. */
final class Displacements {
  private static final String NAME = "displaced records";

  private Displacements() {}

  /** The reply must show the targets as they were just before the write's own changes. */
  static void check(Write write, Reply reply, History.Step step) {
    WriteResult result = parse(reply);
    if (result.getPreviousGone()) {
      return;
    }
    List<ObjectRecord> told = result.getPreviousList().stream().map(StatResult::getRecord).toList();
    List<BatchOp> ops = Writes.operations(write);
    boolean isTrue = false;
    for (int i = 0; i < step.stages().size(); i++) {
      History.Contents stage = step.stages().get(i);
      // A put's change bears the write's version. A lone delete has none, and may lie anywhere.
      boolean beginsHere =
          !ops.getFirst().hasPut()
              || (i < step.changes().size()
                  && step.changes().get(i).getAfter().getVersion() == result.getVersion());
      isTrue |=
          beginsHere
              && told.equals(
                  ops.stream()
                      .map(
                          op ->
                              op.hasPatch() || op.hasCheck()
                                  ? ObjectRecord.getDefaultInstance()
                                  : stage.get(Writes.bucket(write, op), Writes.target(op)))
                      .toList());
    }
    Violation.unless(isTrue, NAME, () -> write + " at " + reply.getIndex() + " was told " + told);
  }

  /** A delete that is marked as a move is followed by the same record under the key it names. */
  static void checkMoves(History.Step step) {
    List<Change> changes = step.changes();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      Change next = i + 1 < changes.size() ? changes.get(i + 1) : Change.getDefaultInstance();
      Violation.unless(
          change.getMovedTo().isEmpty()
              || (!change.hasAfter()
                  && next.getKey().equals(change.getMovedTo())
                  && next.getAfter().getEtag().equals(change.getBefore().getEtag())),
          NAME,
          () -> change + " is marked as a move, but is followed by " + next);
    }
  }

  private static WriteResult parse(Reply reply) {
    try {
      return WriteResult.parseFrom(reply.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
