package quarry.meta.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.client.CredentialFolder;
import quarry.meta.remote.StoreEndpoint;

/** Names the object store's own S3 endpoint. */
final class StoreOptions {
  @Option(
      names = "--store",
      paramLabel = "URL",
      description =
          "The store's own S3 endpoint, and not the proxy's. Its keys come from AWS_ACCESS_KEY_ID"
              + " and AWS_SECRET_ACCESS_KEY, or an AWS profile.")
  private @Nullable URI url;

  @Option(
      names = "--store-ca",
      paramLabel = "FILE",
      description = "The authorities of the store's certificate, as PEM, if the JVM lacks them.")
  private @Nullable Path authorities;

  boolean isGiven() {
    return url != null;
  }

  /**
   * Returns the endpoint.
   *
   * @param purpose completes "give --store URL to", for the error if it is missing
   */
  StoreEndpoint endpoint(String purpose) throws IOException {
    if (url == null) {
      throw new IllegalArgumentException("give --store URL to " + purpose);
    }
    return endpoint(url, authorities, "");
  }

  static StoreEndpoint endpoint(URI url, @Nullable Path authorities, String profile)
      throws IOException {
    return new StoreEndpoint(
        url,
        authorities == null ? List.of() : CredentialFolder.readCertificates(authorities),
        profile);
  }
}
