package quarry.meta.listenerstore.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Reads that one event loop starts and does not wait for. Called on that loop. */
public interface ReadQueue {
  /** The longest read. */
  int MAX_BYTES = 32 << 10;

  /** Told once how a read ended, on the loop, and never from within {@link #add}. */
  interface Done {
    /** The bytes are valid only during the call. */
    void read(MemorySegment bytes);

    void failed(IOException cause);
  }

  /** Queues a read of whole pages. The file must stay open until it has ended. */
  void add(Folder.Reader file, long offset, int length, Done done);

  /** Starts what has been queued. */
  void submit();
}
