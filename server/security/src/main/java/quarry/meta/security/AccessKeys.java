package quarry.meta.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.CredentialFolder;

/**
 * Keys for HTTP and S3. An access key spells out its grant, and its secret is a keyed hash of it,
 * so a node can check a new key without being told of it. Every node can derive every secret, so no
 * key gives more than a node's own right to write. Thread-safe.
 *
 * <pre>
 * QM, R or W, key id                            the short form, which release 0.1.0 issued
 * the same, the root secret's fingerprint,      the long form; its last part is in URL-safe Base64
 *   the name and any bucket patterns
 * </pre>
 */
public final class AccessKeys {
  /**
   * The cluster's root secret, in the authority's folder and in each node's. After a rotation with
   * an overlap, a second line holds the one before.
   */
  static final String FILE = "access-keys.secret";

  private static final Pattern ACCESS_KEY =
      Pattern.compile("QM([RW])([0-9A-F]{16})(?:([0-9A-F]{16})([\\w-]{2,800}))?");

  /** Bounds what callers can make a node remember to about 2 MiB. */
  private static final int REMEMBERED_KEYS = 1024;

  /** One caller's key pair. As a bearer token it is {@code accessKey.secret}. */
  public record Key(String accessKey, String secret, Grant grant) {
    public String token() {
      return accessKey + "." + secret;
    }

    @Override
    public String toString() {
      return accessKey;
    }
  }

  /** Newest first. */
  private final List<RootSecret> roots;

  /** Spares a caller's later requests the parsing and the hash. */
  private final AtomicReferenceArray<@Nullable Key> remembered =
      new AtomicReferenceArray<>(REMEMBERED_KEYS);

  private AccessKeys(String file) {
    this.roots = Stream.of(file.strip().split("\\s+")).map(RootSecret::new).toList();
  }

  static AccessKeys read(CredentialFolder folder, String clusterId) throws IOException {
    AccessKeys keys = new AccessKeys(folder.readSecret(FILE));
    if (!keys.roots.stream().allMatch(root -> root.mayBelongTo(clusterId))) {
      throw new IOException(
          "%s holds a secret of another cluster than %s"
              .formatted(folder.path().resolve(FILE), clusterId));
    }
    return keys;
  }

  /** Of the root secrets, newest first. */
  public List<String> fingerprints() {
    return roots.stream().map(RootSecret::fingerprint).toList();
  }

  public String newestFingerprint() {
    return roots.getFirst().fingerprint();
  }

  /** False if the newest secret was made by hand, or before release 0.3.0. */
  boolean namesItsCluster() {
    return roots.getFirst().namesItsCluster();
  }

  /** Returns the fingerprint that an access key names; empty if it names none. */
  public static String fingerprintIn(String accessKey) {
    Matcher parts = ACCESS_KEY.matcher(accessKey);
    return parts.matches() ? Objects.requireNonNullElse(parts.group(3), "") : "";
  }

  static boolean hasOwnForm(String accessKey) {
    return ACCESS_KEY.matcher(accessKey).matches();
  }

  Key of(Holder holder) {
    String words = (holder.name() + " " + String.join(" ", holder.buckets())).strip();
    String accessKey =
        (holder.role() == Role.READ ? "QMR" : "QMW")
            + holder.keyId()
            + roots.getFirst().fingerprint()
            + Base64.getUrlEncoder().withoutPadding().encodeToString(words.getBytes(UTF_8));
    return Objects.requireNonNull(derive(accessKey));
  }

  /** Returns the key pair that an S3 request must have been signed with. It may be revoked. */
  public @Nullable Key find(String accessKey) {
    int slot = Math.floorMod(accessKey.hashCode(), REMEMBERED_KEYS);
    Key key = remembered.get(slot);
    if (key == null || !key.accessKey().equals(accessKey)) {
      key = derive(accessKey);
      if (key != null) {
        remembered.set(slot, key);
      }
    }
    return key;
  }

  /** Returns a bearer token's key, if the token is right. It may be revoked. */
  public @Nullable Key checkToken(String token) {
    Key key = find(accessKeyIn(token));
    boolean valid =
        key != null && MessageDigest.isEqual(key.token().getBytes(UTF_8), token.getBytes(UTF_8));
    return valid ? key : null;
  }

  public static String accessKeyIn(String token) {
    return token.substring(0, Math.max(0, token.indexOf('.')));
  }

  private @Nullable Key derive(String accessKey) {
    Matcher parts = ACCESS_KEY.matcher(accessKey);
    if (!parts.matches()) {
      return null;
    }
    // A rotation issues only long keys, so a short one belongs to the secret before it.
    boolean isShort = parts.group(3) == null;
    RootSecret root = isShort ? roots.getLast() : rootWith(parts.group(3));
    List<String> words = isShort ? List.of(accessKey) : decode(parts.group(4));
    if (root == null || words.isEmpty()) {
      return null;
    }
    Role role = parts.group(1).equals("R") ? Role.READ : Role.WRITE;
    List<String> buckets = List.copyOf(words.subList(1, words.size()));
    return new Key(
        accessKey,
        root.secretOf(accessKey),
        new Grant(words.getFirst(), role, parts.group(2), buckets, root.fingerprint()));
  }

  private @Nullable RootSecret rootWith(String fingerprint) {
    return roots.stream()
        .filter(root -> root.fingerprint().equals(fingerprint))
        .findAny()
        .orElse(null);
  }

  private static List<String> decode(String words) {
    try {
      return List.of(new String(Base64.getUrlDecoder().decode(words), UTF_8).split(" "));
    } catch (IllegalArgumentException notBase64) {
      return List.of();
    }
  }
}
