package quarry.meta.namespace.write;

import java.util.function.Consumer;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.state.EpochStart;
import quarry.meta.namespace.state.Settings;

/**
 * The work by which one epoch's leader learns what earlier releases did not record about their
 * data. For the pipeline's thread. Each {@code Settings} is as of the last decided write.
 */
public interface Surveys {
  /** Makes the surveys of a new epoch. */
  interface Factory {
    Surveys start(EpochStart start, Consumer<PendingWrite> pipeline);
  }

  /** Returns the settings with which an entry of this time begins. */
  Settings startEntry(Settings decided, long timeMs);

  /** Sees every effect that is decided, and returns the settings to log with it. */
  Settings onDecided(Effect effect, Settings decided);

  /** Sees each decided change to a row that its bucket's totals do not cover yet. */
  void onUncounted(long payload, RowCodec.Counted codec, Effect effect);

  /** Starts or logs the next steps. */
  void poll(Settings decided);
}
