package quarry.meta.namespace.upgrade;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.EpochStart;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Finds the storage classes of the objects that were stored before format level 2, in one pass on
 * the leader. It logs its progress, so that the next leader goes on from there.
 *
 * <p>It needs no snapshot. Until it ends, the class of every record that is written becomes known,
 * so an object that moves behind the survey is not missed.
 */
final class ClassSurvey {
  /** Some milliseconds of work, so that no view is held for long. */
  private static final int ROWS_PER_STEP = 4096;

  /** About a million rows. */
  private static final int STEPS_PER_ENTRY = 256;

  private final AppliedState state;
  private final boolean hasObjects;
  private final PipelineHost host;
  private final Consumer<PendingWrite> submit;

  // A step's reading thread has these to itself while `busy`.
  private final Set<String> found = new TreeSet<>();
  private ByteString next;
  private int unloggedSteps;

  private boolean busy;
  private boolean hasEnded;

  ClassSurvey(
      AppliedState state, EpochStart start, PipelineHost host, Consumer<PendingWrite> submit) {
    this.next = KnownClasses.surveyedBelow(start.settings());
    this.state = state;
    this.hasObjects = start.totals().objects() > 0;
    this.host = host;
    this.submit = submit;
  }

  /** With no object to look at, the survey ends in the leader's first entry. */
  Settings startEntry(Settings decided) {
    return hasObjects || hasEnded(decided)
        ? decided
        : KnownClasses.withSurveyAt(decided, ByteString.EMPTY);
  }

  /** Makes the class of a new record known, while the survey could miss it. */
  Settings onDecided(Effect effect, Settings decided) {
    byte[] record = effect.after();
    return hasEnded(decided) || record == null || effect.key().bytes()[0] != Keys.OBJECT
        ? decided
        : KnownClasses.withStored(decided, Set.of(Records.storageClass(record, record.length)));
  }

  /** Starts the next step, or logs those so far, unless one of the two is under way. */
  void poll(Settings decided) {
    if (busy || !hasObjects || hasEnded(decided)) {
      return;
    }
    busy = true;
    if (next.isEmpty() || unloggedSteps >= STEPS_PER_ENTRY) {
      log(next);
    } else {
      host.runScan(
          () -> {
            step();
            host.runOnPipeline(() -> busy = false);
          });
    }
  }

  private boolean hasEnded(Settings decided) {
    hasEnded = hasEnded || KnownClasses.hasSurveyEnded(decided);
    return hasEnded;
  }

  private void log(ByteString position) {
    submit.accept(
        new PendingWrite(
            "",
            txn -> {
              Settings known = KnownClasses.withStored(txn.settings(), found);
              txn.setSettings(KnownClasses.withSurveyAt(known, position));
              return new Outcome(ErrorCode.OK, 0, 0);
            },
            reply -> {
              if (reply.getError() == ErrorCode.OK) {
                found.clear();
                unloggedSteps = 0;
              }
              busy = false;
            }));
  }

  private void step() {
    try (NamespaceView view = state.views().acquire()) {
      if (view != null) {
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
