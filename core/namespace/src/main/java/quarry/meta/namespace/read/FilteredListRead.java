package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.ListBounds;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Glob;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A page of a listing that has a glob, a time or a range. It runs on a worker, and ends after a
 * bounded amount of work, even if it has found nothing.
 */
final class FilteredListRead implements Read {
  /** A jump may read a page of the disk, so it counts as this many rows. */
  private static final int ROWS_PER_JUMP = 32;

  private final Request request;
  private final ListObjects list;
  private final Tokens tokens;
  private final int nameOffset;
  private final @Nullable GlobMatcher glob;
  private final ListBounds bounds = new ListBounds();
  private final RecordHead head = new RecordHead();
  private int count;
  private long work;

  FilteredListRead(Request request, Tokens tokens) {
    this.request = request;
    this.list = request.getListObjects();
    this.tokens = tokens;
    this.nameOffset = Keys.nameOffset(list.getBucketBytes());
    this.glob =
        list.hasGlob()
            ? new GlobMatcher(new Glob(list.getGlob().toStringUtf8()), nameOffset)
            : null;
  }

  @Override
  public Reply attempt(ReadContext context) {
    ByteString startAfter = tokens.startAfter(list);
    if (startAfter == null) {
      return ObjectLister.BAD_TOKEN;
    }
    StoreView rows = context.view().rows();
    PrefixRange range = rangeAfter(startAfter);
    PageEncoder page = new PageEncoder(request);
    page.beginTurn();
    ByteString last = range == null || range.isEmpty() ? null : walk(rows, range, page);
    if (work == 0 && rows.get(Keys.bucket(list.getBucketBytes())) == null) {
      return ReadReplies.noSuchBucket(context.index());
    }
    if (last != null) {
      page.addToken(tokens.encode(list, last));
    }
    ByteString body = page.finish();
    PageEncoder.trimScratch(body);
    return ReadReplies.ok(context.index(), body);
  }

  private @Nullable PrefixRange rangeAfter(ByteString startAfter) {
    byte[] prefix = Keys.object(list.getBucketBytes(), list.getPrefix());
    ReadBatch plain = new ReadBatch(1);
    plain.addList(
        prefix, 1, nameOffset - 2, nameOffset, list.getPrefix().size(), Limits.pageKeys(list));
    plain.setDelimiter(list.getDelimiter().toByteArray(), 0, list.getDelimiter().size());
    plain.setStartAfter(startAfter.toByteArray(), 0, startAfter.size());
    return bounds.reset(plain, 0)
        ? new PrefixRange(bounds.from.toArray(), bounds.to.toArray())
            .within(list.getFrom(), list.getTo())
        : null;
  }

  /** Returns the last name that it looked at, or null if nothing is left to look at. */
  private @Nullable ByteString walk(StoreView rows, PrefixRange range, PageEncoder page) {
    int maxKeys = Limits.pageKeys(list);
    try (StoreCursor cursor = rows.listingCursor(range.from(), range.to())) {
      if (!list.getFullRecords()) {
        cursor.wantOnlyHeads();
      }
      ByteString last = null;
      boolean more = cursor.next();
      while (more && last == null) {
        int prefixEnd = bounds.commonPrefixEnd(cursor.keyBuffer(), cursor.keyLength());
        addIfWanted(cursor, prefixEnd, page);
        if (count == maxKeys || isSpent(page)) {
          last =
              ByteString.copyFrom(cursor.keyBuffer(), nameOffset, cursor.keyLength() - nameOffset);
        }
        more = move(cursor, prefixEnd);
      }
      return more ? last : null;
    }
  }

  private boolean isSpent(PageEncoder page) {
    return work + (glob == null ? 0 : glob.work()) >= Limits.EXAMINED_KEYS
        || page.bytes() > Limits.FULL_PAGE_BYTES;
  }

  private void addIfWanted(StoreCursor row, int prefixEnd, PageEncoder page) {
    work++;
    boolean isPrefix = prefixEnd >= 0;
    if (isPrefix || isWanted(row)) {
      page.add(row, isPrefix ? prefixEnd : row.keyLength(), isPrefix);
      count++;
    }
  }

  private boolean isWanted(StoreCursor row) {
    return (glob == null || glob.matches(row.keyBuffer(), row.keyLength()))
        && (list.getModifiedSinceMs() == 0
            || Scans.readHead(row, head).modifiedMs >= list.getModifiedSinceMs());
  }

  private boolean move(StoreCursor cursor, int prefixEnd) {
    if (prefixEnd >= 0) {
      work += ROWS_PER_JUMP;
      return cursor.seek(Keys.afterPrefix(cursor.keyBuffer(), prefixEnd));
    } else if (glob == null || !glob.canJump()) {
      return cursor.next();
    }
    work += ROWS_PER_JUMP;
    ByteString candidate = glob.nextCandidate();
    return candidate != null && cursor.seek(Keys.object(list.getBucketBytes(), candidate));
  }
}
