package quarry.meta.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import quarry.meta.security.Authority;

/** The options of a certificate. */
final class CertificateOptions {
  private static final int MAX_DAYS = 3650;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "NAME",
      description =
          "Names, *.wildcards or addresses under which HTTPS and S3 clients call the nodes.")
  private List<String> hosts = new ArrayList<>();

  @Option(names = "--days", paramLabel = "N", description = "How long it is valid. Default: 365.")
  private int days = 365;

  List<String> hosts() {
    hosts.forEach(Authority::checkHost);
    return hosts;
  }

  Duration lifetime() {
    if (days < 1 || days > MAX_DAYS) {
      throw new IllegalArgumentException("--days must be from 1 to " + MAX_DAYS);
    }
    return Duration.ofDays(days);
  }
}
