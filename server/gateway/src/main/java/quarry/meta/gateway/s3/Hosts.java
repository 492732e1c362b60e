package quarry.meta.gateway.s3;

import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Texts;

/**
 * Reads {@code Host} headers. Nothing else in a request says whether its bucket is in the host or
 * in the path, and a wrong guess runs another operation on another bucket. So a host is served only
 * if the node's own names settle that. Event loop only.
 */
final class Hosts {
  /** Without its port, and without the dot that may end a full name. */
  private static final Pattern HOST = Pattern.compile("(\\[[^]]+]|[^:]*[^:.])\\.?(:[0-9]*)?");

  private static final String CODE = "InvalidRequest";
  private static final String WILDCARD = "*.";

  private static final String HOW =
      ", with 'quarry-meta credentials renew FOLDER --host NAME', or 'quarry-meta up --host NAME'"
          + " for a local cluster";

  private final Set<String> names = new HashSet<>(Set.of("localhost"));

  private final TextCache<String> buckets = new TextCache<>();

  /** Takes the names that the node was given. Some may be addresses or {@code *.wildcards}. */
  Hosts(Collection<String> given) {
    given.forEach(name -> names.add(name.toLowerCase(Locale.ROOT)));
  }

  /** Returns the bucket that the header names, or the empty string if it names the node. */
  String bucketIn(String header) {
    String known = buckets.get(header);
    if (known == null) {
      Matcher host = HOST.matcher(header);
      if (!host.matches()) {
        throw new Refusal(400, CODE, "the Host header " + Texts.quote(header) + " is not a host");
      }
      known = bucketOf(host.group(1).toLowerCase(Locale.ROOT));
      buckets.put(header, known);
    }
    return known;
  }

  private String bucketOf(String host) {
    if (names.contains(host) || isAddress(host)) {
      return "";
    }
    String parent = host.substring(host.indexOf('.') + 1);
    boolean wildcard = names.contains(WILDCARD + parent);
    List<String> above =
        names.stream().filter(name -> host.endsWith('.' + name) && !isAddress(name)).toList();
    // A wildcard covers one label, so it says where the bucket ends.
    if (wildcard ? above.contains(parent) : above.size() == 1) {
      String name = wildcard ? parent : above.getFirst();
      String bucket = host.substring(0, host.length() - name.length() - 1);
      if (!bucket.isEmpty()) {
        return bucket;
      }
    }
    if (above.size() > 1 && !wildcard) {
      throw refusal(
          "the host %s could be a bucket under any of %s. Declare *.NAME for the one that is meant%s"
              .formatted(host, above.stream().sorted().toList(), HOW));
    }
    throw refusal(
        ("this node does not know whether the host %s names a bucket. Declare %1$s if it names the"
                + " node, or the name that follows the bucket if it does not%s")
            .formatted(host, HOW));
  }

  private static boolean isAddress(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private static Refusal refusal(String detail) {
    return Refusal.local(400, CODE, detail);
  }
}
