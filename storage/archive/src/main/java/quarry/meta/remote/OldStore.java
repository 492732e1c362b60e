package quarry.meta.remote;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetBucketAclResponse;
import software.amazon.awssdk.services.s3.model.ObjectLockEnabled;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Reads what a migration needs of the store whose buckets it takes over. It writes nothing there.
 * Its methods throw {@link UncheckedIOException} if the store does not say. Thread-safe.
 */
public final class OldStore implements Closeable {
  private static final int NOT_FOUND = 404;
  private static final int NOT_IMPLEMENTED = 501;

  /** What a bucket may have besides its objects. */
  public enum Feature {
    VERSIONING,
    OLD_VERSIONS,
    OBJECT_LOCK,
    POLICY,
    ACL,
    LIFECYCLE
  }

  /** An object of a listing. Its etag has no quotes. */
  public record Listed(String key, long size, String etag) {
    Listed(S3Object object) {
      this(object.key(), object.size(), Objects.toString(object.eTag(), "").replace("\"", ""));
    }
  }

  private final S3Client s3;

  public OldStore(StoreEndpoint endpoint, int connections) throws IOException {
    this.s3 = endpoint.connect(connections);
  }

  /**
   * Returns an object's headers by their names in lower case, or nothing if it is missing. Each
   * character stands for one byte.
   */
  public Optional<Map<String, String>> head(String bucket, String key) {
    try {
      Map<String, String> headers = new TreeMap<>();
      s3.headObject(head -> head.bucket(bucket).key(key))
          .sdkHttpResponse()
          .forEachHeader(
              (name, values) ->
                  headers.put(name.toLowerCase(Locale.ROOT), String.join(",", values)));
      return Optional.of(headers);
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == NOT_FOUND) {
        return Optional.empty();
      }
      throw failure(bucket + "/" + key, e);
    }
  }

  /** A HEAD may leave out the number of tags, as S3 does for a caller who may not read them. */
  public boolean hasTags(String bucket, String key) {
    return isTrue(
        bucket + "/" + key,
        () -> !s3.getObjectTagging(get -> get.bucket(bucket).key(key)).tagSet().isEmpty());
  }

  /** Hands a reader all of a bucket's current objects, in the store's own order. */
  public void list(String bucket, Consumer<Stream<Listed>> reader) {
    try {
      reader.accept(
          s3
              .listObjectsV2Paginator(list -> list.bucket(bucket).encodingType(EncodingType.URL))
              .contents()
              .stream()
              .map(Listed::new));
    } catch (SdkException e) {
      throw failure(bucket, e);
    }
  }

  /** Fails unless the store has the bucket. */
  public void requireBucket(String bucket) {
    try {
      s3.headBucket(head -> head.bucket(bucket));
    } catch (SdkException e) {
      throw failure(bucket, e);
    }
  }

  public Set<Feature> featuresOf(String bucket) {
    requireBucket(bucket);
    Set<Feature> found = EnumSet.allOf(Feature.class);
    found.removeIf(feature -> !isTrue(bucket, () -> has(bucket, feature)));
    return found;
  }

  private boolean has(String bucket, Feature feature) {
    return switch (feature) {
      case VERSIONING -> versioningOf(bucket) == BucketVersioningStatus.ENABLED;
      case OLD_VERSIONS ->
          versioningOf(bucket) == BucketVersioningStatus.SUSPENDED
              && s3.listObjectVersionsPaginator(list -> list.bucket(bucket)).versions().stream()
                  .anyMatch(version -> !Boolean.TRUE.equals(version.isLatest()));
      case OBJECT_LOCK ->
          Optional.ofNullable(
                  s3.getObjectLockConfiguration(get -> get.bucket(bucket))
                      .objectLockConfiguration())
              .filter(lock -> lock.objectLockEnabled() == ObjectLockEnabled.ENABLED)
              .isPresent();
      case POLICY ->
          !Objects.toString(s3.getBucketPolicy(get -> get.bucket(bucket)).policy(), "").isBlank();
      case ACL -> {
        GetBucketAclResponse acl = s3.getBucketAcl(get -> get.bucket(bucket));
        String owner = acl.owner() == null ? "" : Objects.toString(acl.owner().id(), "");
        yield acl.grants().stream()
            .anyMatch(grant -> grant.grantee() == null || !owner.equals(grant.grantee().id()));
      }
      case LIFECYCLE ->
          !s3.getBucketLifecycleConfiguration(get -> get.bucket(bucket)).rules().isEmpty();
    };
  }

  private BucketVersioningStatus versioningOf(String bucket) {
    return s3.getBucketVersioning(get -> get.bucket(bucket)).status();
  }

  /** A store answers 404 for a setting that a bucket or object lacks, and 501 if all do. */
  private static boolean isTrue(String name, BooleanSupplier question) {
    try {
      return question.getAsBoolean();
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal
          && (refusal.statusCode() == NOT_FOUND || refusal.statusCode() == NOT_IMPLEMENTED)) {
        return false;
      }
      throw failure(name, e);
    }
  }

  private static UncheckedIOException failure(String name, SdkException cause) {
    return new UncheckedIOException(
        new IOException("cannot read " + name + " in the store: " + cause.getMessage(), cause));
  }

  @Override
  public void close() {
    s3.close();
  }
}
