package quarry.meta.server.admin;

import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.WritePath;
import quarry.meta.server.state.CurrentNamespace;

/** Operators' requests that go through the write path: storage classes and the log's time. */
public final class LoggedAdmin {
  private final WritePath writes;
  private final CurrentNamespace state;
  private final @Nullable VoterReplica voter;

  public LoggedAdmin(WritePath writes, CurrentNamespace state, @Nullable VoterReplica voter) {
    this.writes = writes;
    this.state = state;
    this.voter = voter;
  }

  /** Returns false for any other action. A NOT_LEADER reply has no body yet. */
  boolean start(Request request, Consumer<Reply> done) {
    Admin admin = request.getAdmin();
    String caller = request.getCallerKeyId();
    switch (admin.getActionCase()) {
      case ADD_STORAGE_CLASS ->
          writes.changeSettings(caller, KnownClasses.add(admin.getAddStorageClass()), done);
      case REMOVE_STORAGE_CLASS ->
          writes.changeSettings(caller, KnownClasses.remove(admin.getRemoveStorageClass()), done);
      case RESET_TIME -> writes.resetTime(caller, admin.getResetTime().getWereRight(), done);
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Adds to a status what those requests change. */
  NodeStatus describe(NodeStatus status) {
    Namespace namespace = state.namespace();
    long logTimeMs = namespace.totals().timeMs();
    return status.toBuilder()
        .setLogTimeMs(logTimeMs)
        .addAllStorageClasses(KnownClasses.added(namespace.settings()))
        .setClockProblem(voter != null && writes.isLeading() ? clockProblem(voter, namespace) : "")
        .build();
  }

  private static String clockProblem(VoterReplica leader, Namespace namespace) {
    String problem = leader.clocks().problem(namespace.totals().timeMs());
    ClockHistory history = ClockHistory.in(namespace.settings()::get);
    ClockDoubt open = history.open();
    if (open == null) {
      return problem;
    }
    return ("%s Billing periods from %s on are provisional: %s. Check those clocks. Once they are"
            + " right, run 'quarry-meta reset-time'.%s")
        .formatted(
            problem, Instant.ofEpochMilli(open.fromMs()), open.steps(), choice(history, open))
        .strip();
  }

  private static String choice(ClockHistory history, ClockDoubt open) {
    OptionalLong restartMs = history.explainingRestartMs();
    if (restartMs.isPresent()) {
      return (" They may have drifted ahead, so that marks these periods as wrong for good, unless"
              + " a running mirror saw otherwise. If the clocks were right until the restart at"
              + " %s, add --were-right.")
          .formatted(Instant.ofEpochMilli(restartMs.getAsLong()));
    }
    return open.mayBeHarmless() && open.fromMs() < open.toMs()
        ? " More jumps or restarts have followed, so that marks these periods as wrong for"
            + " good. If the clocks were right all the time, add --were-right."
        : "";
  }
}
