package quarry.meta.gateway;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/**
 * The part of an object store that keeps bytes, behind a {@link StoreApi}. Its requests are already
 * authorized, and a write must reach the leader with all its fields, which carry the caller's
 * deadline and limits. Each method may block, and is called by many threads.
 */
public interface DataLayer {
  /** Makes the request that commits a body. */
  interface Commit {
    /**
     * Returns the put or part with the body's size and etag, but no location. It has the caller's
     * idempotency key, deadline and limits, so that a late attempt cannot undo a later write. Call
     * it once the body has ended, and just before the request is sent.
     */
    Request.Builder request() throws IOException;
  }

  /** Carries out a request that moves no bytes. */
  Reply send(Request request) throws IOException;

  /**
   * Stores the bytes of a put or of a part, and commits them. The write has their size if the
   * caller has stated it, and otherwise 0. The stream throws in place of ending if they are not
   * what the caller sent.
   */
  Reply write(Write write, InputStream data, Commit commit) throws IOException;

  /**
   * Opens some bytes of an object or an old version. Returns null if it has gone since its stat.
   */
  @Nullable InputStream read(String bucket, ObjectRecord object, long first, long length)
      throws IOException;
}
