package quarry.meta.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import quarry.meta.client.Cursor;

/**
 * How far a watch has got. It prints one change a line, so it may stand inside an entry.
 *
 * @param cursor behind the last whole entry
 * @param changesSeen how many changes of the next entry are behind it too
 * @param scope the {@link #scopeOf} the credential that counted them; empty if unknown
 */
record WatchPosition(Cursor cursor, int changesSeen, String scope) {
  WatchPosition(Cursor cursor) {
    this(cursor, 0, "");
  }

  /**
   * Returns a fingerprint of what decides which changes are counted, as it appears in a token: a
   * credential's bucket patterns, and whether the object model was asked for.
   */
  static String scopeOf(List<String> buckets, boolean objectModel) {
    String seen = String.join(" ", new TreeSet<>(buckets)) + (objectModel ? "\nobject model" : "");
    UUID hash = UUID.nameUUIDFromBytes(seen.getBytes(UTF_8));
    return "~" + HexFormat.of().toHexDigits(hash.getLeastSignificantBits());
  }

  static WatchPosition parse(String token) {
    Cursor cursor = Cursor.parse(token);
    int plus = token.lastIndexOf('+');
    int colon = token.lastIndexOf(':');
    if (plus < colon) {
      return new WatchPosition(cursor);
    }
    int tilde = token.indexOf('~', colon);
    return new WatchPosition(
        cursor,
        Integer.parseInt(token.substring(plus + 1)),
        tilde < 0 ? "" : token.substring(tilde, plus));
  }

  /** A count covers only the changes that its credential sees. */
  void requireScope(String own) {
    if (!scope.isEmpty() && !scope.equals(own)) {
      throw new IllegalArgumentException(
          "this cursor stands inside a log entry, and was printed with a credential for other"
              + " buckets, or with another choice of --object-model. Use the same again, or get"
              + " that whole entry again with --after "
              + cursor.token());
    }
  }

  /** A count without a scope has left out the changes that only the object model shows. */
  void requireCountedWithObjectModel() {
    if (changesSeen > 0 && scope.isEmpty()) {
      throw new IllegalArgumentException(
          "this cursor stands inside a log entry, and was printed without --object-model."
              + " Finish that entry without the option, or get all of it again with --after "
              + cursor.token());
    }
  }

  /** Refuses a count of which nothing tells who made it. */
  void requireKnownScope() {
    if (changesSeen > 0 && scope.isEmpty()) {
      throw new IllegalArgumentException(
          "this cursor stands inside a log entry, and does not say for which buckets it was"
              + " printed. Add --same-buckets if that was with a credential for the same buckets"
              + " as this one, or get that whole entry again with --after "
              + cursor.token());
    }
  }

  /**
   * Passes the entries that nodes have filtered out, so that a count of changes means the same
   * under any filter. Their hashes are unknown, so the era of the entry in hand names the log.
   */
  WatchPosition advancedToEntryAt(Cursor entry) {
    long before = entry.index() - 1;
    return before == cursor.index()
        ? this
        : new WatchPosition(
            new Cursor(
                entry.clusterId(), entry.historyId(), before, 0, entry.era(), entry.eraIndex()));
  }

  String token() {
    return changesSeen == 0 ? cursor.token() : cursor.token() + scope + "+" + changesSeen;
  }
}
