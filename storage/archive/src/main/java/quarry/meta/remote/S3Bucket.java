package quarry.meta.remote;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket that the AWS SDK reaches. The client is made for the first request. */
public final class S3Bucket implements RemoteBucket {
  private static final int PRECONDITION_FAILED = 412;

  /** 409 answers conditional writes that overlap. */
  private static final Set<Integer> TRANSIENT = Set.of(408, 409, 429, 500, 502, 503, 504);

  /** A socket's own timeout does not end a write that is stuck. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  private final String name;
  private final Supplier<S3Client> clients;
  private @Nullable S3Client client;

  /** Takes the server, region and keys from the SDK's usual settings. */
  static RemoteBucket named(String name) {
    return new S3Bucket(name, S3Bucket::configuredClient);
  }

  public S3Bucket(String name, Supplier<S3Client> clients) {
    this.name = name;
    this.clients = clients;
  }

  /** Many other stores lack host names for buckets, and trailing checksums. All check an MD5. */
  private static S3Client configuredClient() {
    boolean hasEndpoint =
        System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null;
    return S3Client.builder()
        .serviceConfiguration(
            s3 -> s3.pathStyleAccessEnabled(hasEndpoint).chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(settings -> settings.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
        .build();
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Contents get(String key) throws IOException {
    var reply = call(key, s3 -> s3.getObjectAsBytes(get -> get.bucket(name).key(key)));
    return new Contents(ByteString.copyFrom(reply.asByteBuffer()), reply.response().eTag());
  }

  @Override
  public InputStream stream(String key) throws IOException {
    return new S3Download(this, key);
  }

  @Override
  public Optional<String> putIf(String key, ByteString bytes, @Nullable String etag)
      throws IOException {
    byte[] body = bytes.toByteArray();
    PutObjectRequest.Builder put =
        PutObjectRequest.builder().bucket(name).key(key).contentMD5(md5(body));
    PutObjectRequest request = (etag == null ? put.ifNoneMatch("*") : put.ifMatch(etag)).build();
    return call(
        key,
        s3 ->
            ifConditionHolds(
                () -> required("ETag", s3.putObject(request, RequestBody.fromBytes(body)).eTag())));
  }

  /** The SDK takes an empty "200 OK" for a success, and leaves every field of its reply null. */
  static <T> T required(String field, @Nullable T value) {
    if (value == null) {
      throw SdkClientException.create("the server's reply has no " + field);
    }
    return value;
  }

  static <T> Optional<T> ifConditionHolds(Supplier<T> write) {
    try {
      return Optional.of(write.get());
    } catch (S3Exception e) {
      if (e.statusCode() == PRECONDITION_FAILED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public void upload(String key, Path file, Duration patience) throws IOException {
    new S3Upload(this, key, patience).send(file);
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, s3 -> s3.deleteObject(delete -> delete.bucket(name).key(key)));
  }

  @Override
  public Page list(String prefix, @Nullable String next) throws IOException {
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder().bucket(name).prefix(prefix).delimiter("/");
    return call(prefix, s3 -> pageOf(s3.listObjectsV2(request.continuationToken(next).build())));
  }

  private static Page pageOf(ListObjectsV2Response page) {
    return new Page(
        Stream.concat(
                page.contents().stream().map(S3Object::key),
                page.commonPrefixes().stream().map(CommonPrefix::prefix))
            .toList(),
        required("IsTruncated", page.isTruncated())
            ? required("NextContinuationToken", page.nextContinuationToken())
            : null);
  }

  /** Sends a request about a key, and translates the SDK's exceptions. */
  <T> T call(String key, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (NoSuchKeyException e) {
      throw new NoSuchFileException(urlOf(key));
    } catch (S3Exception e) {
      boolean isTransient = TRANSIENT.contains(e.statusCode()) || e.isRetryableException();
      throw failure(key, isTransient, e);
    } catch (SdkException | UncheckedIOException e) {
      throw failure(key, true, e);
    }
  }

  BucketException failure(String key, boolean isTransient, Exception cause) {
    return new BucketException(urlOf(key) + ": " + cause.getMessage(), isTransient, cause);
  }

  String urlOf(String key) {
    return new Location.Remote(this, key).toString();
  }

  static String md5(byte[] body) {
    return Base64.getEncoder().encodeToString(DigestUtils.md5(body));
  }

  private synchronized S3Client client() {
    if (client == null) {
      client = clients.get();
    }
    return client;
  }
}
