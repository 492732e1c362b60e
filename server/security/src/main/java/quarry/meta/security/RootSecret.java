package quarry.meta.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A secret from which tokens and S3 keys derive. Thread-safe. */
final class RootSecret {
  private static final String HMAC = "HmacSHA256";
  private static final int KEY_SECRET_BYTES = 20;
  private static final int FINGERPRINT_BYTES = 8;

  private final SecretKeySpec root;
  private final String fingerprint;

  RootSecret(String hex) {
    if (!hex.matches("[0-9A-F]{64}")) {
      throw new IllegalArgumentException(AccessKeys.FILE + " is damaged");
    }
    this.root = new SecretKeySpec(HexFormat.of().parseHex(hex), HMAC);
    // No access key has this text, so the fingerprint is no part of any key's secret.
    this.fingerprint =
        HexFormat.of().withUpperCase().formatHex(hash("fingerprint"), 0, FINGERPRINT_BYTES);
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
