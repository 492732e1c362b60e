package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.security.Authority;
import quarry.meta.security.AuthorityChange;

@Command(
    name = "replace-authority",
    sortOptions = false,
    description = "Replace the certificate authority of a running cluster, in three steps.")
final class ReplaceAuthorityCommand extends CredentialsCommand.Action {
  private static final String COPY_AUTHORITIES =
      "From %s, copy every node and Java client its ca.pem. Give proxies and other HTTPS clients"
          + " https-ca.pem in its place.";

  enum Step {
    TRUST,
    ISSUE,
    RETIRE
  }

  /** A company's own authority. */
  static final class Company {
    @Option(
        names = "--certificate",
        required = true,
        paramLabel = "FILE",
        description =
            "For trust: your own authority's certificate, then its chain to the root, in PEM.")
    Path certificate;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "FILE",
        description = "Its RSA or EC key.")
    Path key;
  }

  @Parameters(index = "1", paramLabel = "STEP", description = "trust, then issue, then retire.")
  private Step step;

  @ArgGroup(exclusive = false)
  private @Nullable Company company;

  @Mixin private CertificateOptions certificates;

  @Override
  void run(Authority authority) throws IOException {
    if (company != null && step != Step.TRUST) {
      throw new IllegalArgumentException("only the trust step takes a certificate and a key");
    }
    if (!certificates.hosts().isEmpty()) {
      throw new IllegalArgumentException("add hosts with 'credentials renew'");
    }
    AuthorityChange change = new AuthorityChange(authority);
    String advice =
        switch (step) {
          case TRUST -> {
            if (company == null) {
              change.trustNew();
            } else {
              change.trust(company.certificate, company.key);
            }
            yield COPY_AUTHORITIES + " Then run the issue step.";
          }
          case ISSUE -> {
            change.issue(certificates.lifetime());
            yield "From %s, copy every node and Java client its certificate.pem and, where it has"
                + " one, revoked.txt. Then run the retire step.";
          }
          case RETIRE -> {
            change.retire();
            yield COPY_AUTHORITIES + " That completes the replacement.";
          }
        };
    printPath(advice, folder);
  }
}
