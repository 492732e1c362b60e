package quarry.meta.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Optional;
import quarry.meta.client.Session;
import quarry.meta.remote.StoreEndpoint;
import quarry.meta.transfer.Cutover;
import quarry.meta.transfer.Throttle;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Tries the store that takes over at a cut-over, through its own S3 endpoint. */
final class NewStoreProbe implements Cutover.NewStore, Closeable {
  private final Session records;
  private final URI url;
  private final S3Client store;

  NewStoreProbe(Session records, StoreEndpoint endpoint) throws IOException {
    this.records = records;
    this.url = endpoint.url();
    this.store = endpoint.connect(Throttle.CONNECTIONS);
  }

  @Override
  public Optional<String> prove(String bucket) {
    try {
      new StoreProof(records, store, bucket).run();
      return Optional.empty();
    } catch (StoreProof.Failure e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (SdkClientException e) {
      throw unanswered(e);
    }
  }

  @Override
  public Optional<String> probe(String bucket, String key, String etag, long offset) {
    String range = offset + "-" + offset;
    try (var reply = store.getObject(get -> get.bucket(bucket).key(key).range("bytes=" + range))) {
      if (!String.valueOf(reply.response().contentRange()).startsWith("bytes " + range + "/")
          || !String.valueOf(reply.response().eTag()).replace("\"", "").equals(etag)) {
        reply.abort();
        return Optional.of("the new store answers with another range or etag");
      }
      reply.skipNBytes(1);
      return Optional.empty();
    } catch (S3Exception | IOException e) {
      return Optional.of("the new store does not give byte " + offset + ": " + e.getMessage());
    } catch (SdkClientException e) {
      throw unanswered(e);
    }
  }

  private UncheckedIOException unanswered(SdkClientException cause) {
    return new UncheckedIOException(new IOException(url + ": " + cause.getMessage(), cause));
  }

  @Override
  public void close() {
    store.close();
  }
}
