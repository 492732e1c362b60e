package quarry.meta.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.net.URLDecoder;
import java.util.Optional;

/** A job's S3 endpoint. It may be another store, with a bucket named like one of Quarry's. */
record Endpoint(String url) {
  private static final int TIMEOUT_MS = 10_000;

  /**
   * Asks which cluster's nodes answer there. The request is unsigned, and names no bucket.
   *
   * @return nothing if some other server answers
   * @throws IOException if the endpoint cannot say now
   */
  Optional<String> askClusterId() throws IOException {
    HttpURLConnection call = (HttpURLConnection) new URL(url).openConnection();
    try {
      call.setRequestMethod("HEAD");
      call.setRequestProperty("x-quarry-which-cluster", "1");
      call.setInstanceFollowRedirects(false);
      call.setUseCaches(false);
      call.setConnectTimeout(TIMEOUT_MS);
      call.setReadTimeout(TIMEOUT_MS);
      if (call.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
        throw new IOException("it answered 503");
      }
      return Optional.ofNullable(call.getHeaderField("x-quarry-cluster"))
          .map(id -> URLDecoder.decode(id, UTF_8));
    } finally {
      call.disconnect();
    }
  }
}
