package example.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Upload;
import quarry.meta.gateway.DataLayer;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UploadPage;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;

/**
 * An object store in which the record is the commit: an object exists exactly when its record does,
 * and the store keeps no index of its own. Thread-safe.
 *
 * <p>A part holds each blob from before its file is made, and the leader tells the {@link
 * Collector} when nothing holds it any more. So a writer may die at any step, and need never learn
 * the outcome of a write.
 */
public final class ObjectStore implements DataLayer {
  /** The attributes of an upload that holds one attempt's blob, and that no S3 caller began. */
  private static final ByteString STAGING = ByteString.copyFromUtf8("example-store");

  /** Where a write stands. A test can stop the process at each. */
  public enum Step {
    BEGUN,
    RECORDED,
    SYNCED,
    CHECKED,
    COMMITTED
  }

  private final QuarryClient client;
  private final Session metadata;
  private final BlobFolder blobs;
  private final Consumer<Step> onStep;

  public ObjectStore(QuarryClient client, BlobFolder blobs, Consumer<Step> onStep) {
    this.client = client;
    this.metadata = client.withObjectModel();
    this.blobs = blobs;
    this.onStep = onStep;
  }

  @Override
  public Reply write(Write write, InputStream data, Commit commit) throws IOException {
    try {
      requireCounts(write.getBucket());
      String location = blobs.newLocation(write.getBucket());
      Upload staging = beginStaging(write);
      onStep.accept(Step.BEGUN);
      boolean hasEnded = false;
      try {
        long size =
            write.hasPut()
                ? write.getPut().getRecord().getSize()
                : write.getPutPart().getPart().getSize();
        // A blob that was written before its record could be swept just before its commit.
        Part part =
            Part.newBuilder()
                .setNumber(1)
                .setSize(size)
                .setEtag("staged")
                .setLocation(ByteString.copyFromUtf8(location))
                .build();
        metadata.uploads().putNewPart(staging, part, client.birthToken());
        onStep.accept(Step.RECORDED);
        String etag = writeBlob(staging, part, data);
        onStep.accept(Step.CHECKED);
        Write.Builder last = Write.newBuilder().setBucket(write.getBucket());
        if (write.hasPut()) {
          last.setCompleteUpload(completion(staging, part, etag, write.getPut()));
        } else {
          // Until now, an earlier attempt's blob has stayed the numbered part.
          PutPart.Builder numbered = last.getPutPartBuilder().mergeFrom(write.getPutPart());
          numbered.getPartBuilder().setEtag(etag).setLocation(part.getLocation());
        }
        Reply reply = forward(commit.request(etag).setWrite(last).build());
        onStep.accept(Step.COMMITTED);
        hasEnded = write.hasPut() && reply.getError() == ErrorCode.OK;
        boolean wasAbandoned =
            write.hasPut()
                ? reply.getError() == ErrorCode.NO_SUCH_UPLOAD
                : reply.getCause() == Cause.UNHELD_LOCATION;
        return wasAbandoned ? Replies.unavailable("the write took too long") : reply;
      } finally {
        if (!hasEnded) {
          abort(staging);
        }
      }
    } catch (QuarryException e) {
      return replyOf(e);
    }
  }

  /** A put stages its blob in the upload that becomes the object. A part gets a key of its own. */
  private Upload beginStaging(Write write) {
    if (write.hasPut()) {
      return metadata
          .uploads()
          .begin(write.getBucket(), PutOp.of(write.getPut().getRecord()).attributes(STAGING));
    }
    return metadata
        .uploads()
        .begin(
            write.getBucket(), PutOp.of(".part-" + UUID.randomUUID(), 0, "").attributes(STAGING));
  }

  /** Returns the blob's MD5. */
  private String writeBlob(Upload staging, Part part, InputStream data) throws IOException {
    String location = part.getLocation().toStringUtf8();
    MessageDigest md5 = DigestUtils.getMd5Digest();
    boolean isHeld = false;
    try {
      if (blobs.write(location, new DigestInputStream(data, md5)) != part.getSize()) {
        throw new Refusal(400, "IncompleteBody", "the body is not of the stated length");
      }
      onStep.accept(Step.SYNCED);
      // If the upload was aborted by now, the collector may have looked for the file too early.
      metadata.uploads().parts(staging);
      isHeld = true;
    } finally {
      if (!isHeld) {
        blobs.delete(blobs.fileOf(staging.bucket(), location).stream().toList());
      }
    }
    return HexFormat.of().formatHex(md5.digest());
  }

  private static CompleteUpload.Builder completion(Upload upload, Part part, String etag, Put put) {
    CompleteUpload.Builder complete =
        CompleteUpload.newBuilder()
            .setKey(put.getRecord().getKey())
            .setUploadId(upload.id())
            .setEtag(etag)
            .addParts(Part.newBuilder().setNumber(part.getNumber()).setEtag(part.getEtag()))
            .setIfAbsent(put.getIfAbsent())
            .setIfExists(put.getIfExists());
    return put.hasIfMatch() ? complete.setIfMatch(put.getIfMatch()) : complete;
  }

  /** Without counts, no blob would ever be freed. Only an empty bucket can begin to count. */
  private void requireCounts(String bucket) {
    try {
      if (!metadata.describeBucket(bucket).value().countsBlobs()) {
        metadata.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
      }
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.BUCKET_NOT_EMPTY) {
        throw e;
      }
      throw new Refusal(409, "InvalidBucketState", "the bucket was made without --count-blobs");
    }
  }

  private void abort(Upload staging) {
    try {
      metadata.uploads().abort(staging);
    } catch (QuarryException _) {
      // It has ended already, or the collector will abort it once it is old.
    }
  }

  /** Aborts the staging uploads that began before a time. The log orders that against a commit. */
  void abortStaging(String bucket, long beforeMs) {
    for (UploadPage page : metadata.uploads().list(bucket, "")) {
      for (ObjectRecord upload : page.getUploadsList()) {
        if (upload.getAttributes().equals(STAGING) && upload.getModifiedMs() < beforeMs) {
          abort(new Upload(bucket, upload.getKey().toStringUtf8(), upload.getUploadId()));
        }
      }
    }
  }

  @Override
  public @Nullable InputStream read(String bucket, ObjectRecord object, long first, long length)
      throws IOException {
    if (length == 0) {
      return InputStream.nullInputStream();
    } else if (object.hasBody()) {
      return object.getBody().substring((int) first, (int) (first + length)).newInput();
    }
    String key = object.getKey().toStringUtf8();
    // A null version that has no rank is its key's current object, perhaps below format level 4.
    boolean isCurrent = object.getVersionId() == VersionIds.NULL && object.getNullRank() == 0;
    String id = isCurrent ? null : VersionIds.format(object.getVersionId());
    BlobReader reader = new BlobReader(first, length);
    boolean isOpen = false;
    try {
      List<Part> parts =
          List.of(
              Part.newBuilder()
                  .setSize(object.getSize())
                  .setLocation(object.getLocation())
                  .build());
      if (object.getPartCount() > 0) {
        PartPage found =
            id == null
                ? metadata.uploads().parts(bucket, key, first, first + length)
                : metadata.uploads().partsOfVersion(bucket, key, id, first, first + length);
        if (found.getRecord().getUploadId() != object.getUploadId()) {
          return null;
        }
        parts = found.getPartsList();
      }
      try {
        for (Part part : parts) {
          reader.add(servedFile(bucket, part), part.getOffset(), part.getSize());
        }
      } catch (NoSuchFileException missing) {
        // The object may have been replaced, and its blobs collected, since it was found.
        Optional<ObjectInfo> now =
            id == null
                ? metadata.stat(bucket, key).object()
                : metadata.versions().stat(bucket, key, id).value().map(ObjectVersion::object);
        if (now.filter(found -> found.version() == object.getVersion()).isPresent()) {
          throw missing;
        }
        return null;
      }
      isOpen = true;
      return reader;
    } catch (QuarryException e) {
      if (e.code() == ErrorCode.NO_SUCH_KEY) {
        return null;
      }
      throw ReplyErrors.toRefusal(replyOf(e));
    } finally {
      if (!isOpen) {
        reader.close();
      }
    }
  }

  private Path servedFile(String bucket, Part part) {
    Optional<Path> file = blobs.servedFileOf(bucket, part.getLocation().toStringUtf8());
    return file.orElseThrow(
        () -> new Refusal(403, "InvalidObjectState", "the record names no blob of this bucket"));
  }

  @Override
  public Reply send(Request request) throws IOException {
    Write write = request.getWrite();
    try {
      if (request.hasListUploads()) {
        return listUploads(request);
      } else if (write.hasCreateBucket()) {
        // The store has no other index, so every object of the new bucket will have its record.
        Request.Builder create = request.toBuilder();
        create
            .getWriteBuilder()
            .getCreateBucketBuilder()
            .getInitialBuilder()
            .setComplete(true)
            .setCountBlobs(true)
            // The owner that this store's listings name, so that listeners can name it too.
            .putSettings("s3-owner", ByteString.copyFromUtf8("quarry-meta quarry-meta"))
            // It restores nothing, so no record can lack a restore.
            .putSettings("s3-restores", ByteString.copyFromUtf8("recorded"));
        return forward(create.build());
      } else if (write.hasBeginUpload()) {
        requireCounts(write.getBucket());
      } else if (write.hasDeleteBucket() && hasNoRecord(write.getBucket())) {
        abortStaging(write.getBucket(), Long.MAX_VALUE);
      }
      return forward(request);
    } catch (QuarryException e) {
      return replyOf(e);
    }
  }

  private boolean hasNoRecord(String bucket) {
    ListQuery first = ListQuery.of(bucket).maxKeys(1);
    return isVersioned(bucket)
        ? metadata.versions().list(first).versions().isEmpty()
        : metadata.list(first).objects().isEmpty();
  }

  /** A bucket that has been versioned stays so. */
  boolean isVersioned(String bucket) {
    return metadata.describeBucket(bucket).value().versioning() != Versioning.UNVERSIONED;
  }

  /** Hides staging uploads, which a job that cleans up after itself would abort. */
  private Reply listUploads(Request first) throws IOException {
    Request.Builder request = first.toBuilder();
    while (true) {
      Reply reply = forward(request.build());
      if (reply.getError() != ErrorCode.OK) {
        return reply;
      }
      UploadPage all = UploadPage.parseFrom(reply.getBody());
      UploadPage.Builder shown = all.toBuilder().clearUploads();
      all.getUploadsList().stream()
          .filter(upload -> !upload.getAttributes().equals(STAGING))
          .forEach(shown::addUploads);
      if (shown.getUploadsCount() > 0 || all.getContinuationToken().isEmpty()) {
        return reply.toBuilder().setBody(shown.build().toByteString()).build();
      }
      request.getListUploadsBuilder().setContinuationToken(all.getContinuationToken());
    }
  }

  private Reply forward(Request request) {
    Request.Builder sent = request.toBuilder();
    if (request.hasWrite()) {
      sent.getWriteBuilder().setObjectModel(true);
    }
    return metadata.async().send(sent.build()).join();
  }

  /** For a failure before the commit, which has therefore not happened and may be retried. */
  private static Reply replyOf(QuarryException e) {
    boolean isTemporary =
        e.code() == ErrorCode.OUTCOME_UNKNOWN || e.code() == ErrorCode.NO_SUCH_UPLOAD;
    return Reply.newBuilder()
        .setError(isTemporary ? ErrorCode.UNAVAILABLE : e.code())
        .setMessage(String.valueOf(e.getMessage()))
        .setCause(
            e.isQuotaExceeded()
                ? Cause.QUOTA_EXCEEDED
                : e.isUnknownStorageClass() ? Cause.UNKNOWN_STORAGE_CLASS : Cause.NO_CAUSE)
        .build();
  }
}
