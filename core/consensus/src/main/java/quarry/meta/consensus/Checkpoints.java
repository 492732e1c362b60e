package quarry.meta.consensus;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.consensus.wire.ChunkRequest;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Checkpoints of the state machine, as files. Every replica may be both a source and a receiver.
 * Calls on the receiving side take effect, and call back, in order.
 */
public interface Checkpoints {
  /** Carries 500 MB/s over a round trip of 60 ms. */
  int MAX_BUFFER_BYTES = 32 << 20;

  /** How much of one copy this node may hold in memory, as its source or as its receiver. */
  default int bufferBytes() {
    return MAX_BUFFER_BYTES;
  }

  /**
   * Makes a checkpoint that includes every entry whose apply has called back. It is kept until it
   * is released, even if another is installed meanwhile. Those left by an earlier run may go.
   */
  void create(Consumer<CheckpointManifest> done);

  /** The cores on which this node would convert tables to runs. */
  default int convertingCores() {
    return 1;
  }

  /**
   * As {@link #create}, on a voter, but converts the checkpoint to runs. One call at a time.
   *
   * @param done takes nothing if there is no room, or the conversion fails or is abandoned
   */
  void createRuns(Consumer<Optional<CheckpointManifest>> done);

  /** How much {@link #createRuns} had lately written. */
  default long convertedBytes() {
    return 0;
  }

  /** Has {@link #createRuns} give up soon. */
  default void abandonRuns() {}

  /**
   * Whether a checkpoint fits on the disk.
   *
   * @param lackingBytes by how much it is too large to fit beside the present store
   * @param wantsStoresRoom whether it fits barely or not at all, and would fit in the store's place
   */
  record Room(long lackingBytes, boolean wantsStoresRoom) {
    public static final Room AMPLE = new Room(0, false);
  }

  default void measureRoom(CheckpointManifest manifest, Consumer<Room> done) {
    done.accept(Room.AMPLE);
  }

  /**
   * Durably replaces a listener's store by an empty one. The host then starts a new replica, so
   * that no read that was admitted for the old store can see the empty one.
   */
  void dropStore();

  /**
   * Reads a range of a checkpoint that is kept, or bytes already held of the one being staged.
   * Reads call back in order.
   *
   * @param done takes no bytes if staged ones have been deleted meanwhile
   */
  void read(ChunkRequest range, Consumer<ByteString> done);

  /**
   * A receiver has found a kept checkpoint damaged. If the files are so here too, the node fails,
   * as for any damage, so that it stops handing them out.
   */
  default void recheck(long checkpointId) {}

  /** Deletes a checkpoint, once the reads already asked for are done. */
  void release(long checkpointId);

  /**
   * Starts or resumes receiving a checkpoint. Whatever was staged before, in this run or an earlier
   * one, is kept for files of the same size and checksum and otherwise deleted. The manifest's file
   * names have been checked to be plain and distinct.
   *
   * @param done takes the number of leading bytes already held of each file, in manifest order
   */
  void stage(CheckpointManifest manifest, Consumer<List<Long>> done);

  /** Appends to a staged file, at the offset where its bytes end. They need not be durable yet. */
  void write(int file, long offset, ByteString data, Runnable done);

  /**
   * Verifies and syncs the staged files, then replaces the state machine's data with them in one
   * durable step, so that {@link StateMachine#stateMetadata} and its flushed index are the
   * checkpoint's. No apply is outstanding meanwhile. The checkpoint is then kept, like one made
   * here, until it is released.
   *
   * @param done takes false if a file was damaged; it is then deleted, and the state is unchanged
   */
  void install(Consumer<Boolean> done);

  /**
   * Whether installing this checkpoint means converting it to another engine, which takes long. Its
   * files are kept all the same, and should be released early, since they double the room taken.
   */
  default boolean converts(CheckpointManifest manifest) {
    return false;
  }

  /**
   * Where the checkpoint stands whose conversion was found unfinished at the start, or else null.
   * {@link #install} finishes it, and this is null again from when that calls back.
   */
  default @Nullable StateMetadata unfinishedConversion() {
    return null;
  }

  /** Has a running conversion deleted, and its {@link #install} call back with false. */
  default void abandonConversion() {}

  /**
   * Durably keeps the state as it stands for an operator, whatever is installed later.
   *
   * @param position where the state stands. A state that is already kept is not kept twice
   */
  void setAside(Position position, Runnable done);

  /** What {@link #recordDiverged} had last stored when this was opened. */
  default boolean foundDiverged() {
    return false;
  }

  /** Stores whether the state has been found to be of another log than the voters'. */
  default void recordDiverged(boolean diverged) {}
}
