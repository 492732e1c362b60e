package quarry.meta.security;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;

/**
 * Apart from {@link Certificates}, which loads Bouncy Castle. Checking the signatures of its jars
 * would be a fifth of a node's start.
 */
final class CertifiedHosts {
  private CertifiedHosts() {}

  /** Returns the names and addresses that a node's certificate is valid for. */
  static List<String> of(X509Certificate certificate) {
    try {
      return Objects.requireNonNullElse(
              certificate.getSubjectAlternativeNames(), List.<List<?>>of())
          .stream()
          .map(host -> String.valueOf(host.get(1)))
          .toList();
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("a certificate's host names are damaged", e);
    }
  }
}
