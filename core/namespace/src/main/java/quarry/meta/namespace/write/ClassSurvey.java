package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Finds the storage classes of the objects that were stored before format level 2, in one pass on
 * the leader. It logs its progress, so that the next leader goes on from there.
 *
 * <p>It needs no snapshot. Until it ends, the {@link Decider} makes the class of every record that
 * it writes known, so an object that moves behind the survey is not missed. It did not do so for
 * the last writes of level 1, which can follow the raise in the log. So the survey begins with an
 * entry of its own, and reads nothing until that has been applied.
 */
final class ClassSurvey {
  /** Some milliseconds of work, so that no view is held for long. */
  private static final int ROWS_PER_STEP = 4096;

  /** About a million rows. */
  private static final int STEPS_PER_ENTRY = 256;

  private final AppliedState state;
  private final PipelineHost host;
  private final Consumer<PendingWrite> submit;

  // A step's reading thread has these to itself while `busy`.
  private final Set<String> found = new TreeSet<>();
  private ByteString next;
  private int unloggedSteps;

  /** Of this survey's last entry; 0 before its first. */
  private long loggedIndex;

  private boolean busy;

  ClassSurvey(
      AppliedState state, Settings settings, PipelineHost host, Consumer<PendingWrite> submit) {
    this.next = KnownClasses.surveyedBelow(settings);
    this.state = state;
    this.host = host;
    this.submit = submit;
  }

  /** Starts the next step, or logs those so far, unless one of the two is under way. */
  void poll() {
    if (busy) {
      return;
    }
    busy = true;
    if (loggedIndex == 0 || next.isEmpty() || unloggedSteps >= STEPS_PER_ENTRY) {
      log(next);
    } else {
      host.runScan(
          () -> {
            step();
            host.runOnPipeline(() -> busy = false);
          });
    }
  }

  private void log(ByteString position) {
    submit.accept(
        new PendingWrite(
            settings ->
                KnownClasses.withSurveyAt(KnownClasses.withStored(settings, found), position),
            reply -> {
              if (reply.getError() == ErrorCode.OK) {
                loggedIndex = reply.getIndex();
                found.clear();
                unloggedSteps = 0;
              }
              busy = false;
            }));
  }

  private void step() {
    try (NamespaceView view = state.views().acquire()) {
      if (view != null && view.index() >= loggedIndex) {
        next = scan(view, next);
        unloggedSteps++;
      }
    }
  }

  /** Returns where to go on, or nothing at the end. */
  private ByteString scan(NamespaceView view, ByteString from) {
    try (StoreCursor cursor = view.rows().cursor(from.toByteArray(), Keys.end(Keys.OBJECT))) {
      for (int rows = 0; cursor.next(); rows++) {
        if (rows == ROWS_PER_STEP) {
          return ByteString.copyFrom(cursor.copyKey());
        }
        found.add(Records.storageClass(cursor.valueBuffer(), cursor.valueLength()));
      }
    }
    return ByteString.EMPTY;
  }
}
