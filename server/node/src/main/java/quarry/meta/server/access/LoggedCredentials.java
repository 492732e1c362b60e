package quarry.meta.server.access;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.state.Settings;

/**
 * What the log says of credentials: which key ids are revoked, and until when each root secret is
 * accepted. A secret appears only as its fingerprint.
 */
record LoggedCredentials(Settings settings) {
  /** The end of the current secret. */
  static final long NEVER = Long.MAX_VALUE;

  /** The end of a secret that no clock can bring back. */
  static final long RETIRED = Long.parseLong(Settings.RETIRED);

  private static final String SECRET = Settings.SECRET;

  Set<String> revokedKeyIds() {
    return Set.copyOf(settings.under(Settings.REVOKED).keySet());
  }

  boolean isRevoked(String keyId) {
    return settings.get(Settings.REVOKED + keyId) != null;
  }

  /** When each secret stops being accepted, in milliseconds since 1970, by fingerprint. */
  Map<String, Long> secretEnds() {
    Map<String, Long> ends = new HashMap<>();
    settings.under(SECRET).forEach((name, end) -> ends.put(name, Long.valueOf(end.toStringUtf8())));
    return ends;
  }

  /** Empty if the log names none. */
  String currentSecret() {
    return secretEnds().entrySet().stream()
        .filter(secret -> secret.getValue() == NEVER)
        .map(Map.Entry::getKey)
        .findAny()
        .orElse("");
  }

  Settings revoke(Set<String> keyIds) {
    return settings.apply(
        keyIds.stream()
            .map(id -> new PayloadExtension.Setting(Settings.REVOKED + id, ByteString.EMPTY))
            .toList());
  }

  /**
   * Makes a secret current, unless the log knows it already: a retired one never returns. Any
   * earlier overlap ends, since nodes hold two secrets at most.
   *
   * @param overlapEnd when the secret that was current ends
   */
  Settings makeCurrent(String fingerprint, long overlapEnd) {
    Map<String, Long> ends = secretEnds();
    if (ends.containsKey(fingerprint)) {
      return settings;
    }
    ends.replaceAll((name, end) -> end == NEVER ? overlapEnd : RETIRED);
    ends.put(fingerprint, NEVER);
    return with(ends);
  }

  Settings endOverlapBy(long latestEnd) {
    Map<String, Long> ends = secretEnds();
    ends.replaceAll((name, end) -> end == NEVER ? end : Math.min(end, latestEnd));
    return with(ends);
  }

  Settings retireEnded(long nowMs) {
    Map<String, Long> ends = secretEnds();
    ends.replaceAll((name, end) -> end <= nowMs ? RETIRED : end);
    return with(ends);
  }

  private Settings with(Map<String, Long> ends) {
    List<PayloadExtension.Setting> changes = new ArrayList<>();
    ends.forEach(
        (name, end) ->
            changes.add(
                new PayloadExtension.Setting(
                    SECRET + name, ByteString.copyFromUtf8(end.toString()))));
    return settings.apply(changes);
  }
}
