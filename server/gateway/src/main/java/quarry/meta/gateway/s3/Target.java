package quarry.meta.gateway.s3;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;

/**
 * What a request's URL names, decoded exactly once. The path is never normalized: {@code ..},
 * {@code //} and {@code +} are part of the key.
 *
 * @param path the whole path
 * @param bucket empty for the service itself
 * @param key empty for the bucket itself
 * @param query the parameters; one without a value maps to the empty string
 */
record Target(String path, String bucket, String key, Map<String, String> query) {
  /** Takes the bucket that the host names, or the empty string if the path starts with it. */
  static Target parse(String uri, String hostBucket) {
    if (!uri.startsWith("/")) {
      throw new Refusal(400, "InvalidURI", "the URL's path must start with /");
    }
    int question = uri.indexOf('?');
    String path = PercentCoding.decode(question < 0 ? uri : uri.substring(0, question));
    Map<String, String> query = question < 0 ? Map.of() : parseQuery(uri.substring(question + 1));
    if (!hostBucket.isEmpty()) {
      return new Target(path, hostBucket, path.substring(1), query);
    }
    int slash = path.indexOf('/', 1);
    if (slash == 1) {
      throw new Refusal(400, "InvalidBucketName", "the bucket name is empty");
    }
    return slash < 0
        ? new Target(path, path.substring(1), "", query)
        : new Target(path, path.substring(1, slash), path.substring(slash + 1), query);
  }

  private static Map<String, String> parseQuery(String raw) {
    Map<String, String> query = new HashMap<>();
    for (String pair : raw.replace('+', ' ').split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      int equals = pair.indexOf('=');
      String name = PercentCoding.decode(equals < 0 ? pair : pair.substring(0, equals));
      String value = equals < 0 ? "" : PercentCoding.decode(pair.substring(equals + 1));
      if (query.put(name, value) != null) {
        throw Refusal.invalidArgument("the parameter " + name + " is given twice");
      }
    }
    return query;
  }

  @Nullable String parameter(String name) {
    return query.get(name);
  }

  String parameterOrEmpty(String name) {
    return query.getOrDefault(name, "");
  }

  int count(String name, int absent) {
    String text = query.get(name);
    if (text == null) {
      return absent;
    }
    try {
      int count = Integer.parseInt(text);
      if (count >= 0) {
        return count;
      }
    } catch (NumberFormatException e) {
      // Refused below, like a negative number.
    }
    throw Refusal.invalidArgument(name + " must be a whole number from 0 to 2147483647");
  }
}
