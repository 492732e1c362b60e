package quarry.meta.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.net.URLDecoder;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A job's S3 endpoint. It may be another store, with a bucket named like one of Quarry's.
 *
 * @param via the HTTP proxy that S3A is told to use, if any
 */
record Endpoint(String url, @Nullable Proxy via) {
  private static final int TIMEOUT_MS = 10_000;
  private static final Set<Integer> TRY_LATER = Set.of(408, 429, 500, 502, 503, 504);

  /** The endpoint may be Quarry's, so neither quarry-meta nor S3A may answer yet. */
  static final class NoAnswerException extends IOException {
    private static final long serialVersionUID = 1;

    NoAnswerException(String url, IOException cause) {
      super(
          "%s could not be asked for its cluster (%s). To do without asking, name Quarry's endpoint in %s"
              .formatted(url, cause, Settings.SEEDS_ENDPOINT),
          cause);
    }
  }

  /**
   * Asks which cluster's nodes answer there. The request is unsigned, and names no bucket.
   *
   * @return nothing if some other server answers
   */
  Optional<String> askClusterId() throws NoAnswerException {
    try {
      URL root = new URL(url);
      return ask(
          (HttpURLConnection) (via == null ? root.openConnection() : root.openConnection(via)));
    } catch (IOException e) {
      throw new NoAnswerException(url, e);
    }
  }

  private static Optional<String> ask(HttpURLConnection call) throws IOException {
    try {
      call.setRequestMethod("HEAD");
      call.setRequestProperty("x-quarry-which-cluster", "1");
      call.setInstanceFollowRedirects(false);
      call.setUseCaches(false);
      call.setConnectTimeout(TIMEOUT_MS);
      call.setReadTimeout(TIMEOUT_MS);
      int status = call.getResponseCode();
      String named = call.getHeaderField("x-quarry-cluster");
      if (named == null && TRY_LATER.contains(status)) {
        throw new IOException("it answered " + status);
      }
      return Optional.ofNullable(named).map(id -> URLDecoder.decode(id, UTF_8));
    } finally {
      call.disconnect();
    }
  }
}
