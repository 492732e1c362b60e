package example.store;

import com.google.protobuf.ByteString;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.UUID;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * The hidden upload that holds one blob while it is written. Its part has no size, so no bill or
 * quota counts the bytes. For the writer's thread.
 */
final class Staging {
  /** The attributes of such an upload, which no S3 caller can give to its own. */
  private static final ByteString MARK = ByteString.copyFromUtf8("example-store");

  private final Uploads uploads;
  private final PutOp record;
  private Part holder = Part.getDefaultInstance();
  private Upload upload;
  private long begunNanos = System.nanoTime();
  private long seenOpenNanos = begunNanos;

  /**
   * The upload takes the object's class and metadata, so a fault in those shows before the body.
   */
  Staging(Uploads uploads, String bucket, ObjectRecord object) {
    this.uploads = uploads;
    ByteString key = ByteString.copyFromUtf8(".part-" + UUID.randomUUID());
    record = PutOp.of(object.toBuilder().setKey(key).setAttributes(MARK).build());
    upload = uploads.begin(bucket, record);
  }

  static boolean isStaging(ObjectRecord upload) {
    return upload.getAttributes().equals(MARK);
  }

  void holdNewLocation(String location, BirthToken birth) {
    holder = partAt(location);
    uploads.putNewPart(upload, holder, birth);
  }

  /** Holds this location in place of the last, unless the leader says that its blob is dead. */
  boolean tryToHold(String location) {
    try {
      uploads.putPart(upload, partAt(location));
      return true;
    } catch (QuarryException e) {
      if (!e.isUnheldLocation()) {
        throw e;
      }
      return false;
    }
  }

  private static Part partAt(String location) {
    return Part.newBuilder()
        .setNumber(1)
        .setEtag("staged")
        .setLocation(ByteString.copyFromUtf8(location))
        .build();
  }

  /** Throws if the upload has been aborted. */
  void requireOpen() {
    long askedNanos = System.nanoTime();
    uploads.parts(upload);
    seenOpenNanos = askedNanos;
  }

  /** The same, but it asks again only if the last answer is this old. */
  void requireOpenWithin(Duration age) {
    if (System.nanoTime() - seenOpenNanos >= age.toNanos()) {
      requireOpen();
    }
  }

  /**
   * Returns the same bytes. While they are read, it hands the blob to a new upload once in each
   * period, since the collector takes an old one for a dead writer's.
   */
  InputStream keptYoungDuring(InputStream data, Duration period) {
    return new FilterInputStream(data) {
      @Override
      public int read(byte[] into, int offset, int most) throws IOException {
        if (System.nanoTime() - begunNanos >= period.toNanos()) {
          renew();
        }
        return super.read(into, offset, most);
      }
    };
  }

  private void renew() {
    begunNanos = System.nanoTime();
    try {
      Upload next = uploads.begin(upload.bucket(), record);
      Upload spare = next;
      try {
        uploads.putPart(next, holder);
        // Only then has the blob had a holder at all times.
        requireOpen();
        spare = upload;
        upload = next;
      } finally {
        abort(uploads, spare);
      }
    } catch (QuarryException e) {
      // The present upload lasts for several periods, so an outage need not end the write.
      if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
    }
  }

  /** Returns false if the upload had ended already. */
  boolean end() {
    return abort(uploads, upload);
  }

  static boolean abort(Uploads uploads, Upload staging) {
    try {
      uploads.abort(staging);
      return true;
    } catch (QuarryException e) {
      // If it is still open, the collector will abort it once it is old.
      return e.code() != ErrorCode.NO_SUCH_UPLOAD && e.code() != ErrorCode.NO_SUCH_BUCKET;
    }
  }
}
