package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import quarry.meta.gateway.http.Refusal;

/** The key that Signature V4 derives from a secret for one day and region. Event loop only. */
final class SigningKey {
  private static final String HMAC = "HmacSHA256";

  /** Unlike the copy in each request, this string keeps its hash. */
  final String accessKey;

  private final String secret;
  private final String scope;
  private final Mac mac;

  SigningKey(String secret, Signature signature) {
    this.accessKey = signature.accessKey();
    this.secret = secret;
    this.scope = signature.scope();
    try {
      mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(("AWS4" + secret).getBytes(UTF_8), HMAC));
      for (String part : scope.split("/", -1)) {
        mac.init(new SecretKeySpec(mac.doFinal(part.getBytes(ISO_8859_1)), HMAC));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC + ", which takes any key", e);
    }
  }

  boolean isOf(String currentSecret) {
    return secret.equals(currentSecret);
  }

  /**
   * Checks one signed part of a request.
   *
   * @param kind what follows the algorithm's name: empty, {@code -PAYLOAD} or {@code -TRAILER}
   * @param content the part's own lines in the string to sign
   */
  void check(Signature signature, String kind, String content, String claimed) {
    if (!hasSigned(signature, kind, content, claimed)) {
      throw mismatch();
    }
  }

  static Refusal mismatch() {
    return new Refusal(
        403, "SignatureDoesNotMatch", "the signature does not match; check the secret key");
  }

  boolean hasSigned(Signature signature, String kind, String content, String claimed) {
    String signed =
        Signature.ALGORITHM + kind + '\n' + signature.timestamp() + '\n' + scope + '\n' + content;
    String expected = HexFormat.of().formatHex(mac.doFinal(signed.getBytes(ISO_8859_1)));
    return MessageDigest.isEqual(expected.getBytes(ISO_8859_1), claimed.getBytes(ISO_8859_1));
  }
}
