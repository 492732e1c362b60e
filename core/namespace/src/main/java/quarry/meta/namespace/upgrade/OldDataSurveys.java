package quarry.meta.namespace.upgrade;

import java.util.function.Consumer;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.EpochStart;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.Surveys;
import quarry.meta.protocol.UnwatchedTime;

/** Runs each survey of old data, and logs from when the removals of buckets are recorded. */
public final class OldDataSurveys implements Surveys {
  private final UncountedChanges uncounted = new UncountedChanges();
  private final ClassSurvey classes;
  private final UsageSurvey usage;

  /** Whether an entry, or the cluster that a backup came from, may have removed a bucket. */
  private final boolean hasPast;

  /** Of an earlier leader, or 0. */
  private final long lastEntryMs;

  public OldDataSurveys(
      AppliedState state, EpochStart start, PipelineHost host, Consumer<PendingWrite> pipeline) {
    this.classes = new ClassSurvey(state, start, host, pipeline);
    this.usage = new UsageSurvey(state, start.totals(), host, uncounted, pipeline);
    this.lastEntryMs = start.totals().timeMs();
    this.hasPast = !start.totals().equals(Totals.EMPTY);
  }

  @Override
  public Settings startEntry(Settings decided, long timeMs) {
    Settings next = classes.startEntry(decided);
    return RemovedBuckets.sinceMs(next).isPresent()
        ? next
        : withUnwatchedPast(RemovedBuckets.withSinceMs(next, hasPast ? timeMs : 0));
  }

  /** The log was below level 3, where a leader of 0.3.0 may have let the clocks jump unrecorded. */
  private Settings withUnwatchedPast(Settings settings) {
    UnwatchedTime known = UnwatchedTime.decode(settings.get(UnwatchedTime.SETTING));
    return lastEntryMs > known.toMs()
        ? settings.with(
            UnwatchedTime.SETTING, new UnwatchedTime(known.fromMs(), lastEntryMs).encode())
        : settings;
  }

  @Override
  public Settings onDecided(Effect effect, Settings decided) {
    return classes.onDecided(effect, decided);
  }

  @Override
  public void onUncounted(long payload, RowCodec.Counted codec, Effect effect) {
    uncounted.add(payload, codec, effect);
  }

  @Override
  public void poll(Settings decided) {
    classes.poll(decided);
    usage.poll();
  }
}
