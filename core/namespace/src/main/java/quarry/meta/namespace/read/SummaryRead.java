package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.PathKeys;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Summarize;
import quarry.meta.protocol.wire.SummaryPage;

/**
 * Adds up one stretch of a prefix, on a worker. Each folder is counted at its last key, so the
 * counts of neighbouring stretches add up, wherever they were cut.
 */
final class SummaryRead implements Read {
  /** Adds sizes of up to 63 bits each, in halves that a page's worth cannot overflow. */
  private static final class Sum {
    private long high;
    private long low;

    void add(long size) {
      high += size >>> Integer.SIZE;
      low += size & 0xFFFF_FFFFL;
    }

    ByteString toWire() {
      BigInteger sum = BigInteger.valueOf(high).shiftLeft(Integer.SIZE);
      return ByteString.copyFrom(sum.add(BigInteger.valueOf(low)).toByteArray());
    }
  }

  private final Summarize request;
  private final Tokens tokens;
  private final PrefixRange whole;
  private final int nameOffset;

  /** The listing whose tokens it borrows. */
  private final ListObjects listing;

  private final RecordHead head = new RecordHead();
  private final ByteWriter lastKey = new ByteWriter(256);
  private final Sum bytes = new Sum();
  private final Sum markerBytes = new Sum();
  private long objects;
  private long markers;
  private long folders;
  private boolean hasIrregularKeys;

  SummaryRead(Summarize request, Tokens tokens) {
    this.request = request;
    this.tokens = tokens;
    this.whole = PrefixRange.of(request.getBucketBytes(), request.getPrefix());
    this.nameOffset = Keys.nameOffset(request.getBucketBytes());
    this.listing =
        ListObjects.newBuilder()
            .setBucket(request.getBucket())
            .setPinId(request.getPinId())
            .setContinuationToken(request.getContinuationToken())
            .build();
  }

  @Override
  public Reply attempt(ReadContext context) {
    ByteString bucket = request.getBucketBytes();
    ByteString startAfter = tokens.startAfter(listing);
    if (startAfter == null) {
      return ObjectLister.BAD_TOKEN;
    }
    StoreView rows = context.view().rows();
    PrefixRange range =
        whole.within(request.getFrom(), request.getTo()).after(Keys.object(bucket, startAfter));
    boolean more = !range.isEmpty() && walk(rows, range);
    if (objects == 0 && rows.get(Keys.bucket(bucket)) == null) {
      return ReadReplies.noSuchBucket(context.index());
    }
    SummaryPage.Builder page =
        SummaryPage.newBuilder()
            .setObjects(objects)
            .setBytes(bytes.toWire())
            .setFolders(folders)
            .setHasIrregularKeys(hasIrregularKeys)
            .setMarkers(markers)
            .setMarkerBytes(markerBytes.toWire());
    if (more) {
      ByteString last = lastKey.finish().substring(nameOffset);
      page.setContinuationTokenBytes(ByteString.copyFrom(tokens.encode(listing, last)));
    }
    return Replies.ok(context.index(), page.build());
  }

  /** Returns whether the range has more. It looks one key past the range, within the prefix. */
  private boolean walk(StoreView rows, PrefixRange range) {
    byte[] to = range.to();
    try (StoreCursor row = rows.listingCursor(range.from(), whole.to())) {
      row.wantOnlyHeads();
      boolean found = row.next();
      while (found
          && Arrays.compareUnsigned(row.keyBuffer(), 0, row.keyLength(), to, 0, to.length) < 0) {
        if (objects == Limits.EXAMINED_KEYS) {
          return true;
        }
        add(row);
        found = row.next();
        countFoldersFrom(
            found ? lastKey.commonPrefix(row.keyBuffer(), row.keyLength()) : whole.from().length);
      }
      return false;
    }
  }

  private void add(StoreCursor row) {
    long size = Scans.readHead(row, head).size;
    objects++;
    bytes.add(size);
    if (row.keyBuffer()[row.keyLength() - 1] == '/') {
      markers++;
      markerBytes.add(size);
    }
    hasIrregularKeys |= PathKeys.hasIrregularEnd(row.keyBuffer(), nameOffset, row.keyLength());
    lastKey.clear().raw(row.keyBuffer(), 0, row.keyLength()).expect(Words.SLACK);
  }

  private void countFoldersFrom(int offset) {
    int slash = Words.indexOf(lastKey.array(), offset, lastKey.size(), (byte) '/');
    while (slash >= 0) {
      folders++;
      hasIrregularKeys |= PathKeys.endsWithIrregularName(lastKey.array(), nameOffset, slash);
      slash = Words.indexOf(lastKey.array(), slash + 1, lastKey.size(), (byte) '/');
    }
  }
}
