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
 * authorized. Each method may block, and is called by many threads.
 */
public interface DataLayer {
  /** Makes the request that commits a body. */
  interface Commit {
    /**
     * Returns it without its write. It has the caller's idempotency key and deadline, so that a
     * late attempt cannot undo a later write. Call it just before the request is sent.
     */
    Request.Builder request(String etag) throws IOException;
  }

  /** Carries out a request that moves no bytes. */
  Reply send(Request request) throws IOException;

  /**
   * Stores the bytes of a put or of a part, whose size is set, and commits them under their MD5.
   * The stream throws in place of ending if they are not what the caller sent.
   */
  Reply write(Write write, InputStream data, Commit commit) throws IOException;

  /**
   * Opens some bytes of an object or an old version. Returns null if it has gone since its stat.
   */
  @Nullable InputStream read(String bucket, ObjectRecord object, long first, long length)
      throws IOException;
}
