package quarry.meta.hadoop;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.apache.hadoop.fs.s3a.S3AFileSystem;

/**
 * A HeadBucket that a node refuses with its cluster's id. S3A's own client sends it, so it goes
 * wherever the job's requests go, with the same proxies, certificates and signers.
 */
interface ClusterRequest {
  String REQUEST_HEADER = "x-quarry-which-cluster";
  String ANSWER_HEADER = "x-quarry-cluster";
  Duration TIMEOUT = Duration.ofSeconds(10);

  record Answer(int status, Optional<String> cluster) {
    static final Answer ACCEPTED = new Answer(200, Optional.empty());
  }

  /** Returns any server's answer, and throws if there was none. */
  Answer send() throws IOException;

  /** A job has only one of the two SDKs, so the class for the other must stay unloaded. */
  static ClusterRequest of(S3AFileSystem fs) throws IOException {
    try {
      Class.forName(
          "org.apache.hadoop.fs.s3a.S3AInternals", false, S3AFileSystem.class.getClassLoader());
    } catch (ClassNotFoundException e) {
      return new Sdk1ClusterRequest(fs);
    }
    return new Sdk2ClusterRequest(fs);
  }
}
