package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.http.Refusal;

/**
 * Checks Signature V4 for one connection, on its event loop. Deriving a signing key costs four
 * HMACs, and a connection keeps its secret and scope for a day, so the last key is kept.
 */
final class SignatureChecker {
  private static final String HMAC = "HmacSHA256";

  /** Every read claims this hash. */
  private static final String EMPTY_SHA256 =
      HexFormat.of().formatHex(BodyChecksum.digest("SHA-256").digest());

  private final Credentials credentials;
  private final InstantSource clock;
  private final MessageDigest sha256 = BodyChecksum.digest("SHA-256");
  private final CanonicalRequest canonical = new CanonicalRequest();
  private final Mac mac;

  /** What {@link #mac} is keyed for. No real scope is empty. */
  private String keyedScope = "";

  private String keyedSecret = "";

  SignatureChecker(Credentials credentials, InstantSource clock) {
    this.credentials = credentials;
    this.clock = clock;
    try {
      mac = Mac.getInstance(HMAC);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  /** Returns the signer's rights, or refuses. The body is checked apart, by {@link RequestBody}. */
  Credentials.Rights check(HttpRequest request, Target target, Signature signature) {
    Credentials.S3Key key = credentials.s3Key(signature.accessKey());
    if (key == null) {
      throw new Refusal(403, "InvalidAccessKeyId", "the access key is unknown or revoked");
    }
    checkTime(signature, target);
    useKey(key.secret(), signature.scope());
    String hash = sha256Hex(canonical.of(request, target, signature));
    checkPart(signature, "", hash, signature.value());
    return key.rights();
  }

  private void checkTime(Signature signature, Target target) {
    long ageSeconds = clock.millis() / 1000 - signature.epochSecond();
    boolean expired = ageSeconds > signature.validSeconds();
    if (expired && target.parameter(Signature.VALUE_PARAMETER) != null) {
      throw Refusal.accessDenied("the presigned URL has expired");
    }
    if (expired || ageSeconds < -Signature.MAX_SKEW_SECONDS) {
      throw new Refusal(
          403, "RequestTimeTooSkewed", "the request's time is over 15 minutes from this node's");
    }
  }

  /**
   * Checks one signed part of the request that {@link #check} last accepted.
   *
   * @param kind what follows the algorithm's name: empty, {@code -PAYLOAD} or {@code -TRAILER}
   * @param content the part's own lines in the string to sign
   */
  void checkPart(Signature signature, String kind, String content, String claimed) {
    String heading = Signature.ALGORITHM + kind + '\n' + signature.timestamp() + '\n';
    byte[] expected = mac.doFinal((heading + keyedScope + '\n' + content).getBytes(ISO_8859_1));
    if (!MessageDigest.isEqual(
        HexFormat.of().formatHex(expected).getBytes(ISO_8859_1), claimed.getBytes(ISO_8859_1))) {
      throw new Refusal(
          403, "SignatureDoesNotMatch", "the signature does not match; check the secret key");
    }
  }

  String sha256Hex(byte[] bytes) {
    return bytes.length == 0 ? EMPTY_SHA256 : HexFormat.of().formatHex(sha256.digest(bytes));
  }

  private void useKey(String secret, String scope) {
    if (secret.equals(keyedSecret) && scope.equals(keyedScope)) {
      return;
    }
    keyMac(("AWS4" + secret).getBytes(UTF_8));
    for (String part : scope.split("/", -1)) {
      keyMac(mac.doFinal(part.getBytes(ISO_8859_1)));
    }
    keyedSecret = secret;
    keyedScope = scope;
  }

  private void keyMac(byte[] key) {
    try {
      mac.init(new SecretKeySpec(key, HMAC));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HMAC takes any key", e);
    }
  }
}
