package quarry.meta.faults.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile.S3Credentials;
import quarry.meta.security.Holder;

/**
 * The cluster under test.
 *
 * @param nodes those that are addressed one by one; the library also uses any others
 * @param witnesses the addresses to read the log from, or none to let the library choose
 * @param s3Keys for S3 endpoints without TLS, or null to leave S3 out
 * @param ledgerview an SQLite file or a JDBC URL
 * @param inventory the database that holds the view {@code objects}
 * @param archive the folder of a running archiver
 */
public record Target(
    List<String> seeds,
    List<Node> nodes,
    List<String> witnesses,
    @Nullable Path credentials,
    @Nullable S3Credentials s3Keys,
    @Nullable String ledgerview,
    @Nullable String inventory,
    @Nullable Path archive,
    long lagLimitMs) {

  /** A node, and its native address. */
  public record Node(String id, String address) {}

  /** Empty without credentials. */
  String credentialName() throws IOException {
    return credentials == null
        ? ""
        : Holder.of(new CredentialFolder(credentials).certificate()).name();
  }

  QuarryClient connect() throws IOException {
    QuarryClient.Builder builder = QuarryClient.builder(seeds);
    return (credentials == null ? builder : builder.credentials(credentials)).build();
  }
}
