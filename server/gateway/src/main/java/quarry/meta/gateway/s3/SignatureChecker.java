package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpRequest;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.HexFormat;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.gateway.http.Refusal;

/**
 * Checks Signature V4 for one event loop. Deriving a signing key costs four HMACs, and a proxy
 * mixes callers on each of its connections, so the loop keeps the keys of its recent callers.
 */
final class SignatureChecker {
  /** Who has signed a request's head. The chunks of its body must be signed with the same key. */
  record Signer(Credentials.Rights rights, SigningKey key) {}

  static final String UNKNOWN_KEY = "InvalidAccessKeyId";

  /** Every read claims this hash. */
  static final String EMPTY_SHA256 =
      HexFormat.of().formatHex(BodyChecksum.digest("SHA-256").digest());

  private final Credentials credentials;
  private final InstantSource clock;
  private final MessageDigest sha256 = BodyChecksum.digest("SHA-256");
  private final CanonicalRequest canonical = new CanonicalRequest();
  private final TextCache<SigningKey> keys = new TextCache<>();

  SignatureChecker(Credentials credentials, InstantSource clock) {
    this.credentials = credentials;
    this.clock = clock;
  }

  /** Returns the signer, or refuses. The body is checked apart, by {@link RequestBody}. */
  Signer check(HttpRequest request, Target target, Signature signature) {
    SigningKey kept = keys.get(signature.credential());
    Credentials.S3Key issued =
        credentials.s3Key(kept == null ? signature.accessKey() : kept.accessKey);
    if (issued == null) {
      throw Refusal.local(403, UNKNOWN_KEY, "the access key is unknown or revoked");
    }
    checkTime(signature, target);
    SigningKey key =
        kept != null && kept.isOf(issued.secret())
            ? kept
            : new SigningKey(issued.secret(), signature);
    // Over HTTP/2, HAProxy drops the port of HTTPS from the host before any rule can see it.
    if (!hasSigned(key, signature, canonical.of(request, target, signature, ""))
        && !hasSigned(key, signature, canonical.of(request, target, signature, ":443"))) {
      throw SigningKey.mismatch();
    }
    if (!key.equals(kept)) {
      keys.put(signature.credential(), key);
    }
    return new Signer(issued.rights(), key);
  }

  private void checkTime(Signature signature, Target target) {
    long ageSeconds = clock.millis() / 1000 - signature.epochSecond();
    boolean expired = ageSeconds > signature.validSeconds();
    if (expired && target.parameter(Signature.VALUE_PARAMETER) != null) {
      throw Refusal.accessDenied("the presigned URL has expired");
    }
    if (expired || ageSeconds < -Signature.MAX_SKEW_SECONDS) {
      throw Refusal.local(
          403, "RequestTimeTooSkewed", "the request's time is over 15 minutes from this node's");
    }
  }

  private boolean hasSigned(SigningKey key, Signature signature, ByteBuilder form) {
    sha256.update(form.array(), 0, form.length());
    String hash = HexFormat.of().formatHex(sha256.digest());
    return key.hasSigned(signature, "", hash, signature.value());
  }
}
