package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.RowReceiver;

/**
 * Reads the rows of many writes in one task, since a thread's sleep costs more than a read of the
 * disk. No row waits for another's disk read: each comes back when it has been read, and one that
 * the store cannot read that way gets a task of its own. On the pipeline's thread.
 */
final class RowBatches {
  /** A row that a write waits for. It is either read here, or asked to be read alone. */
  interface Wanted {
    RowRead row();

    /** On the pipeline's thread. Its size has been added to the {@link OldRecordBytes}. */
    void onRead();

    /** On any thread. */
    void readAlone();
  }

  private final AppliedState state;
  private final PipelineHost host;
  private final OldRecordBytes old;
  private List<Wanted> unsent = new ArrayList<>();

  RowBatches(AppliedState state, PipelineHost host, OldRecordBytes old) {
    this.state = state;
    this.host = host;
    this.old = old;
  }

  /** A {@link #send} must follow. */
  void add(Wanted wanted) {
    unsent.add(wanted);
    if (unsent.size() >= host.rowsPerRead()) {
      send();
    }
  }

  void send() {
    if (unsent.size() == 1) {
      unsent.removeFirst().readAlone();
    } else if (!unsent.isEmpty()) {
      List<Wanted> batch = unsent;
      unsent = new ArrayList<>(batch.size());
      host.runRead(() -> read(batch));
    }
  }

  /** On a reading thread. */
  private void read(List<Wanted> batch) {
    try (NamespaceView view = state.views().acquire()) {
      if (view == null) {
        batch.forEach(Wanted::readAlone);
        return;
      }
      List<RowKey> keys = batch.stream().map(wanted -> wanted.row().key).toList();
      state.rowCache().prefetch(keys);
      Results results = new Results(batch, view.index());
      view.rows().getEach(keys.stream().map(RowKey::bytes).toList(), results);
      results.passOn();
    }
  }

  private final class Results implements RowReceiver {
    private final List<Wanted> batch;
    private final long index;
    private List<Wanted> told = new ArrayList<>();

    Results(List<Wanted> batch, long index) {
      this.batch = batch;
      this.index = index;
    }

    @Override
    public void onRow(int place, byte @Nullable [] value) {
      // A row that is read alone knows whether its write may take memory that is short.
      if (old.isFull()) {
        onDeclined(place);
        return;
      }
      RowRead row = batch.get(place).row();
      row.set(value);
      state.rowCache().fill(row.key, value, index);
      old.add(row.storedBytes());
      told.add(batch.get(place));
    }

    @Override
    public void onDeclined(int place) {
      batch.get(place).readAlone();
    }

    @Override
    public void beforeWait() {
      passOn();
    }

    void passOn() {
      if (!told.isEmpty()) {
        List<Wanted> some = told;
        told = new ArrayList<>();
        host.runOnPipeline(() -> some.forEach(Wanted::onRead));
      }
    }
  }
}
