package quarry.meta.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A secret from which tokens and S3 keys derive. One that the authority made begins with a mark and
 * a hash of its cluster's id, which to releases up to 0.2.0 are digits like the rest. Thread-safe.
 */
final class RootSecret {
  private static final String HMAC = "HmacSHA256";
  private static final int KEY_SECRET_BYTES = 20;
  private static final int FINGERPRINT_BYTES = 8;
  private static final int RANDOM_BYTES = 24;
  private static final String MARK = "C1057E12";

  private final String label;
  private final SecretKeySpec root;
  private final String fingerprint;

  RootSecret(String hex) {
    if (!hex.matches("[0-9A-F]{64}")) {
      throw new IllegalArgumentException(
          AccessKeys.FILE + " is damaged: a secret is 64 upper-case hexadecimal digits");
    }
    this.label = hex.substring(0, hex.length() - 2 * RANDOM_BYTES);
    this.root = new SecretKeySpec(HexFormat.of().parseHex(hex), HMAC);
    // No access key has this text, so the fingerprint is no part of any key's secret.
    this.fingerprint =
        HexFormat.of().withUpperCase().formatHex(hash("fingerprint"), 0, FINGERPRINT_BYTES);
  }

  static String newHex(String clusterId) {
    return labelOf(clusterId) + Certificates.randomHex(RANDOM_BYTES);
  }

  /** One that was made by hand, or by an earlier release, may be any cluster's. */
  boolean mayBelongTo(String clusterId) {
    return !namesItsCluster() || label.equals(labelOf(clusterId));
  }

  boolean namesItsCluster() {
    return label.startsWith(MARK);
  }

  private static String labelOf(String clusterId) {
    CRC32C hash = new CRC32C();
    hash.update(clusterId.getBytes(UTF_8));
    return MARK + HexFormat.of().withUpperCase().toHexDigits((int) hash.getValue());
  }

  /** Names the secret, and tells nothing of it. */
  String fingerprint() {
    return fingerprint;
  }

  String secretOf(String accessKey) {
    return HexFormat.of().formatHex(hash(accessKey), 0, KEY_SECRET_BYTES);
  }

  private byte[] hash(String text) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(root);
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + HMAC, e);
    }
  }
}
