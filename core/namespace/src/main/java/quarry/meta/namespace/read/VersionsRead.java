package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.VersionRows;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.VersionPage;

/**
 * A page of versions and common prefixes, by the rules of S3's ListObjectVersions. It runs on a
 * worker. A page ends at a key and a rank. No version changes its rank as it is displaced or
 * uncovered, so writes between two pages make none that stays go missing or come twice.
 */
final class VersionsRead implements Read {
  /** Starts a token's content. No key has this byte, so no other listing's token passes for one. */
  private static final int TOKEN_TAG = 0xFF;

  private static final Reply LOST_PLACE =
      Replies.error(
          ErrorCode.INVALID_ARGUMENT,
          "the id null marks no place among this key's versions, since a null version can be"
              + " removed or replaced between pages; go on from the page's continuation token, or"
              + " from its NextVersionIdMarker");

  /**
   * The last entry before a page. A common prefix, or a key with all its versions, has the rank 0.
   */
  private record Position(ByteString name, long rank) {}

  private final ListVersions asked;
  private final Tokens tokens;
  private final ByteString bucket;
  private final int nameOffset;
  private final ByteWriter out = new ByteWriter(0);

  /** The stored key or common prefix of the last entry, even if that came before this page. */
  private final ByteWriter last = new ByteWriter(0);

  private long lastRank;

  VersionsRead(ListVersions asked, Tokens tokens) {
    this.asked = asked;
    this.tokens = tokens;
    this.bucket = asked.getBucketBytes();
    this.nameOffset = Keys.nameOffset(bucket);
  }

  @Override
  public Reply attempt(ReadContext context) {
    StoreView rows = context.view().rows();
    Position start =
        asked.getContinuationToken().isEmpty()
            ? new Position(asked.getStartAfter(), asked.getAfterVersionId())
            : startInToken();
    if (start == null) {
      return ObjectLister.BAD_TOKEN;
    }
    ListRange range =
        new ListRange(
            ListObjects.newBuilder()
                .setBucketBytes(bucket)
                .setPrefix(asked.getPrefix())
                .setDelimiter(asked.getDelimiter())
                .build(),
            start.name);
    byte[] key = Keys.object(bucket, start.name);
    if (startsAfterBareNull() && range.listsByName(key)) {
      start = afterNullVersion(rows);
      if (start == null) {
        return LOST_PLACE;
      }
    }
    boolean isWithinKey = start.rank > 0 && range.listsByName(key);
    if (Limits.pageVersions(asked) > 0 && (isWithinKey || !range.isEmpty())) {
      if (isWithinKey && hasVersionFrom(start, rows)) {
        last.raw(key);
      }
      try (VersionCursor cursor =
          new VersionCursor(
              rows,
              isWithinKey ? key : range.from(),
              range.to(),
              isWithinKey ? start.rank - 1 : Long.MAX_VALUE)) {
        if (cursor.isAtObject() && isOfLastKey(cursor)) {
          cursor.next();
        }
        fill(cursor, range);
      }
    }
    return out.size() == 0 && rows.get(Keys.bucket(bucket)) == null
        ? ReadReplies.noSuchBucket(context.index())
        : ReadReplies.ok(context.index(), out.finish());
  }

  private void fill(VersionCursor cursor, ListRange range) {
    for (int left = Limits.pageVersions(asked); cursor.hasRow(); left--) {
      if (left == 0 || (asked.getFullRecords() && out.size() > Limits.FULL_PAGE_BYTES)) {
        addToken();
        return;
      }
      int prefixEnd = range.commonPrefixEnd(cursor.key(), cursor.keyLength());
      if (prefixEnd < 0) {
        addVersion(cursor);
        cursor.next();
      } else {
        out.bytesField(
            VersionPage.PREFIXES_FIELD_NUMBER, cursor.key(), nameOffset, prefixEnd - nameOffset);
        last.clear().raw(cursor.key(), 0, prefixEnd);
        lastRank = 0;
        cursor.seek(Keys.afterPrefix(cursor.key(), prefixEnd));
      }
    }
  }

  private void addVersion(VersionCursor cursor) {
    boolean isLatest = !isOfLastKey(cursor);
    if (isLatest) {
      last.clear().raw(cursor.key(), 0, cursor.keyLength());
    }
    int start = out.beginMessage(VersionPage.VERSIONS_FIELD_NUMBER);
    out.bytesField(
        ObjectRecord.KEY_FIELD_NUMBER, cursor.key(), nameOffset, cursor.keyLength() - nameOffset);
    lastRank =
        Records.writeVersion(cursor.value(), cursor.valueLength(), asked.getFullRecords(), out);
    out.varintField(ObjectRecord.LATEST_FIELD_NUMBER, isLatest ? 1 : 0);
    out.endMessage(start);
  }

  private boolean isOfLastKey(VersionCursor cursor) {
    return Arrays.equals(last.array(), 0, last.size(), cursor.key(), 0, cursor.keyLength());
  }

  /** Whether the key's latest version lies before the page. */
  private boolean hasVersionFrom(Position start, StoreView rows) {
    byte[] current = rows.get(Keys.object(bucket, start.name));
    if (current != null) {
      return Records.rank(current, current.length) >= start.rank;
    }
    return hasOldVersionBetween(start.name, Long.MAX_VALUE, start.rank - 1, rows);
  }

  private boolean hasOldVersionBetween(ByteString key, long highest, long above, StoreView rows) {
    try (StoreCursor old =
        rows.cursor(
            VersionRows.key(bucket, key, highest).bytes(),
            VersionRows.key(bucket, key, above).bytes())) {
      return old.next();
    }
  }

  private boolean startsAfterBareNull() {
    return asked.getContinuationToken().isEmpty()
        && asked.hasAfterVersionId()
        && asked.getAfterVersionId() == VersionIds.NULL;
  }

  /**
   * The id null has no rank, and the version that the caller saw may have lain below today's, or
   * anywhere if there is none. Returns null unless that makes no difference, or a pin rules it out.
   */
  private @Nullable Position afterNullVersion(StoreView rows) {
    ByteString key = asked.getStartAfter();
    VersionRows.Found found =
        VersionRows.find(bucket, key, VersionIds.NULL, row -> rows.get(row.bytes()));
    if (found == null) {
      return hasVersionFrom(new Position(key, 1), rows) ? null : new Position(key, 0);
    }
    long rank = Records.rank(found.record(), found.record().length);
    return asked.getPinId() == 0 && hasOldVersionBetween(key, rank - 1, 0, rows)
        ? null
        : new Position(key, rank);
  }

  private void addToken() {
    ByteWriter content =
        new ByteWriter(0)
            .u8(TOKEN_TAG)
            .fixed64(lastRank)
            .raw(last.array(), nameOffset, last.size() - nameOffset);
    byte[] token = tokens.encode(asked.getPinId(), bucket, content.finish());
    out.bytesField(VersionPage.CONTINUATION_TOKEN_FIELD_NUMBER, token, 0, token.length);
  }

  private @Nullable Position startInToken() {
    ByteString content = tokens.decode(asked.getPinId(), bucket, asked.getContinuationTokenBytes());
    if (content == null
        || content.size() <= 1 + Long.BYTES
        || content.byteAt(0) != (byte) TOKEN_TAG) {
      return null;
    }
    return new Position(
        content.substring(1 + Long.BYTES), content.asReadOnlyByteBuffer().slice().getLong(1));
  }
}
