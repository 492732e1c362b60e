package quarry.meta.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.CredentialFolder;
import quarry.meta.protocol.Revocations;

/**
 * S3 key pairs that another service issued, so that one signature is good there and here. Each has
 * the rights of a credential, and is revoked with it. Their secrets cannot be derived and are never
 * logged, so every node holds this file. No message quotes a line, since any word of a faulty one
 * may be a secret. Immutable.
 *
 * <pre>
 * quarry-meta-adopted-keys 2 CLUSTER_ID ID
 * ACCESS_KEY SECRET NAME ROLE KEY_ID [BUCKET_PATTERN...]
 * end
 * </pre>
 */
public final class AdoptedKeys {
  public static final String FILE = "adopted-keys.secret";

  /** A node holds them all in its heap, at about 500 bytes each. */
  private static final int MAX_KEYS = 100_000;

  private static final String HEADER = "quarry-meta-adopted-keys 2 ";

  /** Release 0.2.0's first line, which names no cluster, and stands for the first id. */
  private static final String OLD_HEADER = "quarry-meta-adopted-keys 1";

  /** For the proxy, which sends these keys' requests to Quarry. It holds no secret. */
  public static final String LIMITED_FILE = "limited-keys.txt";

  static final String FIRST_ID = Revocations.ADOPTED + 0;

  /** A line that a half-finished copy cut short would have lost its bucket limit. */
  private static final String LAST_LINE = "end";

  /** A slash or a comma would end it in a signature's scope. */
  private static final Pattern ACCESS_KEY = Pattern.compile("[\\w.@+=:-]{3,128}");

  /** Without quotes, which would be a spreadsheet's and not part of it. */
  private static final Pattern SECRET = Pattern.compile("[!-~&&[^\"]]{8,256}");

  private static final Pattern SEPARATOR = Pattern.compile("[\\s,]+");

  /**
   * An operator's list.
   *
   * @param limited the access keys from which Quarry hides more than a credential can. Nodes do not
   *     get those, and so answer them nothing
   */
  public record Listed(AdoptedKeys adopted, SortedSet<String> limited) {}

  private final String id;
  private final Map<String, AccessKeys.Key> keys;

  /** What tells the file that these came from, from its replacement. Empty if there was none. */
  private final List<?> stamp;

  /** Release 0.2.0 never asked whether Quarry limits a key, so any of its keys may be limited. */
  private final boolean predatesPolicies;

  private AdoptedKeys(String id, Map<String, AccessKeys.Key> keys, List<?> stamp) {
    this(id, keys, stamp, false);
  }

  private AdoptedKeys(
      String id, Map<String, AccessKeys.Key> keys, List<?> stamp, boolean predatesPolicies) {
    this.predatesPolicies = predatesPolicies;
    this.id = id;
    this.keys = keys;
    this.stamp = stamp;
  }

  /** Returns the first id that is not revoked. */
  static String idAfter(Set<String> revoked) {
    return Revocations.ADOPTED
        + revoked.stream().filter(each -> each.startsWith(Revocations.ADOPTED)).count();
  }

  static AdoptedKeys none() {
    return new AdoptedKeys(idAfter(Set.of()), Map.of(), List.of());
  }

  /**
   * Reads an operator's lines of {@code NAME ACCESS_KEY SECRET POLICY}.
   *
   * @param holders the valid credentials
   * @param leaked the {@link #secretHashes} of keys that must not come back
   */
  static Listed parse(String id, String list, Map<String, Holder> holders, Set<String> leaked) {
    Map<String, AccessKeys.Key> keys = new TreeMap<>();
    SortedSet<String> limited = new TreeSet<>();
    List<String> lines = list.replaceFirst("^\uFEFF", "").lines().map(AdoptedKeys::trim).toList();
    require(
        !lines.stream().allMatch(String::isEmpty),
        "the list is empty, as after a failed export; to drop every key, give the line '# none'");
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).isEmpty() || lines.get(i).startsWith("#")) {
        continue;
      }
      try {
        String[] words = SEPARATOR.split(lines.get(i), -1);
        AccessKeys.Key key = parseLine(id, words, holders);
        require(
            !leaked.contains(hashOf(key)),
            "this secret was in a node's folder that may have leaked; change it in Quarry");
        if (isLimited(words)) {
          limited.add(key.accessKey());
        }
        require(keys.put(key.accessKey(), key) == null, "an earlier line has this access key");
        require(keys.size() <= MAX_KEYS, "the limit is " + MAX_KEYS + " keys");
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("line " + (i + 1) + ": " + e.getMessage(), e);
      }
    }
    keys.keySet().removeAll(limited);
    return new Listed(new AdoptedKeys(id, keys, List.of()), limited);
  }

  private static boolean isLimited(String[] words) {
    require(
        words.length == 4 && Set.of("whole", "limited").contains(words[3]),
        "end it with 'whole' if Quarry lets this key list and HEAD all that its credential allows,"
            + " or else with 'limited'");
    return words[3].equals("limited");
  }

  /** A spreadsheet saves its empty cells as commas. */
  private static String trim(String line) {
    return line.replaceFirst("[\\s,]+$", "").strip();
  }

  private static AccessKeys.Key parseLine(String id, String[] words, Map<String, Holder> holders) {
    require(words.length >= 3, "expected a credential's name, an access key and a secret");
    Holder holder = holders.get(words[0]);
    if (holder == null || holder.role().isNode()) {
      throw new IllegalArgumentException("no valid client credential has this name");
    }
    require(
        ACCESS_KEY.matcher(words[1]).matches(),
        "an access key is 3 to 128 of A-Z a-z 0-9 _ . @ + = : -");
    require(!AccessKeys.hasOwnForm(words[1]), "quarry-meta's own keys need no adopting");
    require(
        SECRET.matcher(words[2]).matches(),
        "a secret is 8 to 256 printable ASCII characters, without quotes");
    Role role = holder.role() == Role.READ ? Role.READ : Role.WRITE;
    return new AccessKeys.Key(
        words[1], words[2], new Grant(holder.name(), role, holder.keyId(), holder.buckets(), id));
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }

  /** Reads a node's or the authority's file. A folder need not have one. */
  static AdoptedKeys read(CredentialFolder folder, String clusterId) throws IOException {
    List<?> stamp = stampOf(folder);
    if (stamp.isEmpty()) {
      return none();
    }
    List<String> lines = folder.readSecret(FILE).lines().toList();
    Path file = folder.path().resolve(FILE);
    if (lines.size() < 2 || !lines.getLast().equals(LAST_LINE)) {
      throw new IOException(file + " is not a whole copy of what 'credentials adopt' wrote");
    }
    String id = idIn(lines.getFirst(), clusterId, file);
    Map<String, AccessKeys.Key> keys = new HashMap<>();
    for (String line : lines.subList(1, lines.size() - 1)) {
      List<String> words = List.of(line.split(" "));
      if (words.size() < 5 || !Set.of("read", "write").contains(words.get(3))) {
        throw new IOException(file + " is damaged; copy it again");
      }
      Role role = Role.valueOf(words.get(3).toUpperCase(Locale.ROOT));
      List<String> buckets = List.copyOf(words.subList(5, words.size()));
      Grant grant = new Grant(words.get(2), role, words.get(4), buckets, id);
      keys.put(words.get(0), new AccessKeys.Key(words.get(0), words.get(1), grant));
    }
    return new AdoptedKeys(id, keys, stamp, lines.getFirst().equals(OLD_HEADER));
  }

  /** Another cluster's key ids are in none of this one's revocations, so nothing could end them. */
  private static String idIn(String header, String clusterId, Path file) throws IOException {
    if (header.equals(OLD_HEADER)) {
      return idAfter(Set.of());
    }
    if (!header.startsWith(HEADER)) {
      throw new IOException(file + " is damaged, or from a later release");
    }
    String own = HEADER + clusterId + " ";
    if (!header.startsWith(own)) {
      throw new IOException(
          "%s is another cluster's. Delete it, or copy that of cluster %s over it"
              .formatted(file, clusterId));
    }
    return header.substring(own.length());
  }

  /** Whether the folder's file is no longer the one that these were read from. */
  boolean isReplacedIn(CredentialFolder folder) throws IOException {
    return !stamp.equals(stampOf(folder));
  }

  private static List<?> stampOf(CredentialFolder folder) throws IOException {
    try {
      var file = Files.readAttributes(folder.path().resolve(FILE), BasicFileAttributes.class);
      return Arrays.asList(file.fileKey(), file.lastModifiedTime(), file.size());
    } catch (NoSuchFileException none) {
      return List.of();
    }
  }

  String text(String clusterId) {
    StringBuilder text = new StringBuilder(HEADER + clusterId + " " + id + "\n");
    for (AccessKeys.Key key : keys.values()) {
      Grant grant = key.grant();
      String role = grant.role().toString();
      text.append(
          String.join(" ", key.accessKey(), key.secret(), grant.name(), role, grant.keyId()));
      grant.buckets().forEach(pattern -> text.append(' ').append(pattern));
      text.append('\n');
    }
    return text.append(LAST_LINE).append('\n').toString();
  }

  /** Returns the key pair that an S3 request must have been signed with. It may be revoked. */
  public AccessKeys.@Nullable Key find(String accessKey) {
    return predatesPolicies ? null : keys.get(accessKey);
  }

  /** Whether there are keys that {@link #find} withholds until they are adopted again. */
  public boolean needAdoptingAgain() {
    return predatesPolicies && !keys.isEmpty();
  }

  /** What a revocation names to end all of these keys at once, as after a node's folder leaks. */
  public String id() {
    return id;
  }

  Set<String> secretHashes() {
    return keys.values().stream().map(AdoptedKeys::hashOf).collect(Collectors.toSet());
  }

  private static String hashOf(AccessKeys.Key key) {
    try {
      byte[] secret = key.secret().getBytes(UTF_8);
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(secret));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public int count() {
    return keys.size();
  }
}
