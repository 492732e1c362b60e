package quarry.meta.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Keys for HTTP and S3. An access key spells out its role and key id, and its secret is a keyed
 * hash of it, so a node can check a new key without being told of it. Every node can derive every
 * secret, so no key gives more than a node's own right to write. Thread-safe.
 */
public final class AccessKeys {
  /** The cluster's root secret, in the authority's folder and in each node's. */
  static final String FILE = "access-keys.secret";

  private static final Pattern ACCESS_KEY = Pattern.compile("QM([RW])([0-9A-F]{16})");
  private static final String HMAC = "HmacSHA256";
  private static final int SECRET_BYTES = 20;

  /** One caller's key pair. As a bearer token it is {@code accessKey.secret}. */
  public record Key(String accessKey, String secret, Role role, String keyId) {
    public String token() {
      return accessKey + "." + secret;
    }

    @Override
    public String toString() {
      return accessKey;
    }
  }

  private final SecretKeySpec root;

  AccessKeys(String rootSecret) {
    if (!rootSecret.strip().matches("[0-9A-F]{64}")) {
      throw new IllegalArgumentException(FILE + " is damaged");
    }
    this.root = new SecretKeySpec(HexFormat.of().parseHex(rootSecret.strip()), HMAC);
  }

  Key of(Holder holder) {
    return derive(holder.role() == Role.READ ? "R" : "W", holder.keyId());
  }

  @Nullable Key find(String accessKey) {
    Matcher parts = ACCESS_KEY.matcher(accessKey);
    return parts.matches() ? derive(parts.group(1), parts.group(2)) : null;
  }

  @Nullable Key checkToken(String token) {
    Key key = find(token.substring(0, Math.max(0, token.indexOf('.'))));
    boolean valid =
        key != null && MessageDigest.isEqual(key.token().getBytes(UTF_8), token.getBytes(UTF_8));
    return valid ? key : null;
  }

  private Key derive(String letter, String keyId) {
    String accessKey = "QM" + letter + keyId;
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(root);
      String secret =
          HexFormat.of().formatHex(mac.doFinal(accessKey.getBytes(UTF_8)), 0, SECRET_BYTES);
      return new Key(accessKey, secret, letter.equals("R") ? Role.READ : Role.WRITE, keyId);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + HMAC, e);
    }
  }
}
