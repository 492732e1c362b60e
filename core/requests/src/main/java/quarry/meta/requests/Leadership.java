package quarry.meta.requests;

import com.google.protobuf.ByteString;
import java.util.function.LongConsumer;
import quarry.meta.consensus.VoterClocks;
import quarry.meta.consensus.VoterReplica;

/** What the {@link WritePath} needs from the voter that leads. */
public interface Leadership {
  /** See {@link VoterReplica#propose}. Called on the core thread, and calls back on it. */
  void propose(long epoch, ByteString payload, LongConsumer onCommitted);

  /** As of the last entry applied. Any thread. */
  int formatLevel();

  VoterClocks clocks();

  static Leadership of(VoterReplica voter) {
    return new Leadership() {
      @Override
      public void propose(long epoch, ByteString payload, LongConsumer onCommitted) {
        voter.propose(epoch, payload, onCommitted);
      }

      @Override
      public int formatLevel() {
        return voter.formatLevel();
      }

      @Override
      public VoterClocks clocks() {
        return voter.clocks();
      }
    };
  }
}
