package example.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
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
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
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
  /**
   * Far below the age at which a {@link Collector} should abort a staging upload, and below the 15
   * minutes for which the leader remembers a freed location.
   */
  public static final Duration RENEWAL_PERIOD = Duration.ofMinutes(10);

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
  private final Duration renewalPeriod;
  private final Consumer<Step> onStep;
  private final StagedBytes stagedBytes = new StagedBytes();

  public ObjectStore(
      QuarryClient client, BlobFolder blobs, Duration renewalPeriod, Consumer<Step> onStep) {
    this.renewalPeriod = renewalPeriod;
    this.client = client;
    this.metadata = client.withObjectModel();
    this.blobs = blobs;
    this.onStep = onStep;
  }

  @Override
  public Reply write(Write write, InputStream data, Commit commit) throws IOException {
    long statedSize =
        write.hasPut()
            ? write.getPut().getRecord().getSize()
            : write.getPutPart().getPart().getSize();
    try (InputStream counted =
        stagedBytes.count(requireCounts(write.getBucket()), statedSize, data)) {
      String location = blobs.newLocation(write.getBucket());
      Staging staging =
          new Staging(metadata.uploads(), write.getBucket(), write.getPut().getRecord());
      onStep.accept(Step.BEGUN);
      Reply reply;
      boolean wasOpen;
      try {
        stage(staging, write.getBucket(), location, counted);
        Request request = withLocation(commit.request(), location);
        // The request lasts for seconds, so the leader will still remember any free since then.
        staging.requireOpenWithin(renewalPeriod);
        reply = forward(request);
        onStep.accept(Step.COMMITTED);
      } finally {
        wasOpen = staging.end();
      }
      if (reply.getCause() == Cause.UNHELD_LOCATION) {
        return Replies.unavailable("the write took too long");
      }
      // A leader of an earlier release may have taken a freed location.
      return wasOpen || reply.getError() != ErrorCode.OK
          ? reply
          : Replies.error(ErrorCode.INTERNAL, "the write was abandoned as it was committed");
    } catch (QuarryException e) {
      return replyOf(e);
    }
  }

  /** The holder comes first, since a blob without one could be swept just before its commit. */
  private void stage(Staging staging, String bucket, String location, InputStream data)
      throws IOException {
    staging.holdNewLocation(location, client.birthToken());
    onStep.accept(Step.RECORDED);
    boolean isHeld = false;
    try {
      blobs.write(location, staging.keptYoungDuring(data, renewalPeriod));
      onStep.accept(Step.SYNCED);
      // If the upload was aborted by now, the collector may have looked for the file too early.
      staging.requireOpen();
      isHeld = true;
    } catch (NoSuchFileException gone) {
      // If the collector took it, this throws, and the caller is told to try again.
      staging.requireOpen();
      throw gone;
    } finally {
      if (!isHeld) {
        blobs.delete(blobs.fileOf(bucket, location).stream().toList());
      }
    }
    onStep.accept(Step.CHECKED);
  }

  /** It has no birth token, so the leader takes the location only while something holds it. */
  private static Request withLocation(Request.Builder commit, String location) {
    Write.Builder write = commit.getWriteBuilder();
    if (write.hasPut()) {
      write.getPutBuilder().getRecordBuilder().setLocation(ByteString.copyFromUtf8(location));
    } else {
      write.getPutPartBuilder().getPartBuilder().setLocation(ByteString.copyFromUtf8(location));
    }
    return commit.build();
  }

  /** Without counts, no blob would ever be freed. Only an empty bucket can begin to count. */
  private BucketDetails requireCounts(String bucket) {
    try {
      BucketDetails details = metadata.describeBucket(bucket).value();
      if (!details.countsBlobs()) {
        metadata.updateBucket(bucket, BucketUpdate.of().countBlobs(true));
      }
      return details;
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.BUCKET_NOT_EMPTY) {
        throw e;
      }
      throw new Refusal(409, "InvalidBucketState", "the bucket was made without --count-blobs");
    }
  }

  /** Aborts the staging uploads that began before a time. The log orders that against a commit. */
  void abortStaging(String bucket, long beforeMs) {
    openUploads(bucket)
        .filter(upload -> Staging.isStaging(upload) && upload.getModifiedMs() < beforeMs)
        .forEach(
            upload ->
                Staging.abort(
                    metadata.uploads(),
                    new Upload(bucket, upload.getKey().toStringUtf8(), upload.getUploadId())));
  }

  private Stream<ObjectRecord> openUploads(String bucket) {
    return StreamSupport.stream(metadata.uploads().list(bucket, "").spliterator(), false)
        .flatMap(page -> page.getUploadsList().stream());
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
      } else if (write.hasDeleteBucket() && onlyStagingKeepsBucket(request)) {
        abortStaging(write.getBucket(), Long.MAX_VALUE);
      }
      return forward(request);
    } catch (QuarryException e) {
      return replyOf(e);
    }
  }

  /** Whether the leader would delete the bucket, were it not for uploads that no caller sees. */
  private boolean onlyStagingKeepsBucket(Request delete) {
    String bucket = delete.getWrite().getBucket();
    try {
      BucketDetails details = metadata.describeBucket(bucket).value();
      boolean isOperators =
          !details.owner().isEmpty()
              || details.quotaBytes().isPresent()
              || details.quotaObjects().isPresent();
      ListQuery first = ListQuery.of(bucket).maxKeys(1);
      return !(isOperators && delete.getCallerBucketsCount() > 0)
          && (details.versioning() == Versioning.UNVERSIONED
              ? metadata.list(first).objects().isEmpty()
              : metadata.versions().list(first).versions().isEmpty())
          && openUploads(bucket).allMatch(Staging::isStaging);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_BUCKET) {
        throw e;
      }
      // An earlier attempt may have deleted it, which only the leader knows.
      return false;
    }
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
          .filter(upload -> !Staging.isStaging(upload))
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
        e.code() == ErrorCode.OUTCOME_UNKNOWN
            || e.code() == ErrorCode.NO_SUCH_UPLOAD
            || e.isUnheldLocation();
    return Reply.newBuilder()
        .setError(isTemporary ? ErrorCode.UNAVAILABLE : e.code())
        .setMessage(String.valueOf(e.getMessage()))
        .setCause(e.isUnknownStorageClass() ? Cause.UNKNOWN_STORAGE_CLASS : Cause.NO_CAUSE)
        .build();
  }
}
