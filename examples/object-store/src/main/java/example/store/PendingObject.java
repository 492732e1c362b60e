package example.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.wire.Part;

/**
 * An object that is being written, and that no reader can see yet. Its calls fail with
 * NO_SUCH_UPLOAD if the {@link Collector} has taken it for abandoned. For one thread.
 */
public final class PendingObject {
  private final Uploads uploads;
  private final Upload upload;
  private final Blobs blobs;
  private final String blobPrefix;
  private final List<Part> parts = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();

  PendingObject(Uploads uploads, Upload upload, Blobs blobs, String blobPrefix) {
    this.uploads = uploads;
    this.upload = upload;
    this.blobs = blobs;
    this.blobPrefix = blobPrefix;
  }

  /** Adds a part. If this fails, it may be called again. */
  public PendingObject append(byte[] data) throws IOException {
    String location = blobPrefix + UUID.randomUUID();
    // The etag differs for each attempt, so a commit cannot take one whose blob was never written.
    Part part =
        Part.newBuilder()
            .setNumber(parts.size() + 1)
            .setSize(data.length)
            .setEtag(location)
            .setLocation(ByteString.copyFromUtf8(location))
            .build();
    uploads.putPart(upload, part);
    boolean isHeld = false;
    try {
      blobs.write(location, data);
      // If the upload was aborted by now, the collector may have looked for the file too early.
      uploads.parts(upload);
      isHeld = true;
    } finally {
      if (!isHeld) {
        blobs.delete(location);
      }
    }
    parts.add(part);
    checksum.update(data);
    return this;
  }

  /** Makes it the key's object. */
  public void commit() throws IOException {
    for (Part part : parts) {
      if (!blobs.exists(part.getLocation().toStringUtf8())) {
        uploads.parts(upload); // Fails if the collector has freed it.
        throw new IOException("a blob is gone; was its volume mounted while it was written?");
      }
    }
    uploads.complete(upload, CompleteOp.of(Long.toHexString(checksum.getValue()), parts));
  }
}
