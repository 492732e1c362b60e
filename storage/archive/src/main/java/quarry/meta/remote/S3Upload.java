package quarry.meta.remote;

import static quarry.meta.remote.S3Bucket.required;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** One multipart upload. A failed request repeats only its own part. For one thread. */
final class S3Upload {
  private static final long MIN_PART_BYTES = 8 << 20;

  /** S3's limit. */
  private static final int MAX_PARTS = 10_000;

  private final S3Bucket bucket;
  private final String key;
  private final Duration patience;

  /** Stored in the object's metadata, to tell this upload's object from anybody else's. */
  private final String mark = UUID.randomUUID().toString();

  S3Upload(S3Bucket bucket, String key, Duration patience) {
    this.bucket = bucket;
    this.key = key;
    this.patience = patience;
  }

  void send(Path file) throws IOException {
    long bytes = Files.size(file);
    int partBytes = Math.toIntExact(Math.max(MIN_PART_BYTES, Math.ceilDiv(bytes, MAX_PARTS)));
    CreateMultipartUploadRequest create =
        CreateMultipartUploadRequest.builder()
            .bucket(bucket.name())
            .key(key)
            .metadata(Map.of("upload", mark))
            .build();
    String id = call(s3 -> required("UploadId", s3.createMultipartUpload(create).uploadId()));
    try (InputStream in = Files.newInputStream(file)) {
      List<CompletedPart> parts = new ArrayList<>();
      for (long sent = 0; sent < bytes; sent += partBytes) {
        parts.add(sendPart(id, parts.size() + 1, in.readNBytes(partBytes)));
      }
      complete(id, parts, bytes);
    } catch (IOException failure) {
      try {
        bucket.call(
            key,
            s3 -> s3.abortMultipartUpload(it -> it.bucket(bucket.name()).key(key).uploadId(id)));
      } catch (IOException alsoFailed) {
        failure.addSuppressed(alsoFailed);
      }
      throw failure;
    }
  }

  private CompletedPart sendPart(String id, int number, byte[] bytes) throws IOException {
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(bucket.name())
            .key(key)
            .uploadId(id)
            .partNumber(number)
            .contentMD5(S3Bucket.md5(bytes))
            .build();
    String etag =
        call(s3 -> required("ETag", s3.uploadPart(request, RequestBody.fromBytes(bytes)).eTag()));
    return CompletedPart.builder().partNumber(number).eTag(etag).build();
  }

  /**
   * Only the object shows the outcome. S3 sends "200 OK" before it does the work, and the retry of
   * a lost reply finds that the object exists, or that the upload is gone.
   */
  private void complete(String id, List<CompletedPart> parts, long bytes) throws IOException {
    CompleteMultipartUploadRequest request =
        CompleteMultipartUploadRequest.builder()
            .bucket(bucket.name())
            .key(key)
            .uploadId(id)
            .multipartUpload(upload -> upload.parts(parts))
            .ifNoneMatch("*")
            .build();
    try {
      if (call(s3 ->
              S3Bucket.ifConditionHolds(
                  () -> required("ETag", s3.completeMultipartUpload(request).eTag())))
          .isEmpty()) {
        throw new IOException(bucket.urlOf(key) + " already exists");
      }
    } catch (IOException e) {
      if (isStored(bytes)) {
        return;
      }
      throw e;
    }
    if (!hasAppeared(bytes)) {
      throw new BucketException(
          bucket.urlOf(key) + ": the server completed the upload, but does not have it whole",
          true,
          null);
    }
  }

  private boolean hasAppeared(long bytes) throws IOException {
    try {
      return isStored(bytes);
    } catch (BucketException e) {
      if (e.isTransient()) {
        throw e;
      }
      // Whoever may write and list backups need not be allowed to read them.
      return Retries.within(patience, new Location.Remote(bucket, key)::exists);
    }
  }

  private boolean isStored(long bytes) throws IOException {
    try {
      HeadObjectResponse found =
          call(s3 -> s3.headObject(head -> head.bucket(bucket.name()).key(key)));
      return found.metadata().containsValue(mark) && Objects.equals(found.contentLength(), bytes);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private <T> T call(Function<S3Client, T> request) throws IOException {
    return Retries.within(patience, () -> bucket.call(key, request));
  }
}
