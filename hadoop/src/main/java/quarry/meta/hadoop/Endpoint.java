package quarry.meta.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.store.audit.AuditSpan;

/** A job's S3 endpoint. It may be another store, with a bucket named like one of Quarry's. */
record Endpoint(String url, S3AFileSystem fs, ClusterRequest request) {
  private static final Set<Integer> TRY_LATER = Set.of(408, 429, 500, 502, 503, 504);

  /** The endpoint may be Quarry's, so neither quarry-meta nor S3A may answer yet. */
  static final class NoAnswerException extends IOException {
    private static final long serialVersionUID = 1;

    NoAnswerException(String url, IOException cause) {
      super(
          "%s could not be asked for its cluster (%s). To do without asking, name Quarry's endpoint in %s"
              .formatted(url, cause.getMessage(), Settings.SEEDS_ENDPOINT),
          cause);
    }
  }

  /**
   * Asks which cluster's nodes answer there.
   *
   * @return nothing if some other server answers
   */
  Optional<String> askClusterId() throws IOException {
    // S3A can be set to reject any request outside a span.
    AuditSpan span = fs.createSpan("quarry_which_cluster", null, null);
    try {
      ClusterRequest.Answer answer = request.send();
      if (answer.cluster().isEmpty() && TRY_LATER.contains(answer.status())) {
        throw new IOException("it answered " + answer.status());
      }
      return answer.cluster().map(id -> URLDecoder.decode(id, UTF_8));
    } catch (IOException e) {
      throw new NoAnswerException(url, e);
    } finally {
      span.close();
    }
  }
}
