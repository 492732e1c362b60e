package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.UploadPage;

/** A page of a bucket's open uploads. It runs on a worker. */
record UploadsRead(ListUploads asked, Tokens tokens) implements Read {
  @Override
  public Reply attempt(ReadContext context) {
    StoreView rows = context.view().rows();
    ByteString bucket = asked.getBucketBytes();
    if (rows.get(Keys.bucket(bucket)) == null) {
      return ReadReplies.noSuchBucket(context.index());
    }
    byte[] after = after();
    if (after == null) {
      return ObjectLister.BAD_TOKEN;
    }
    byte[] prefix = UploadRows.start(bucket, asked.getPrefix());
    byte[] from = Keys.max(prefix, Keys.after(after));
    byte[] to = Keys.afterPrefix(prefix, prefix.length);
    UploadPage.Builder page = UploadPage.newBuilder();
    if (Keys.isBelow(from, to) && Limits.pageUploads(asked) > 0) {
      try (StoreCursor cursor = rows.cursor(from, to)) {
        fill(page, cursor);
      }
    }
    return Replies.ok(context.index(), page.build());
  }

  private void fill(UploadPage.Builder page, StoreCursor cursor) {
    byte[] last = {};
    for (int bytes = 0; cursor.next(); bytes += cursor.keyLength() + cursor.valueLength()) {
      if (page.getUploadsCount() == Limits.pageUploads(asked)
          || 2 * bytes > Limits.FULL_PAGE_BYTES) {
        page.setContinuationTokenBytes(
            ByteString.copyFrom(
                tokens.encode(
                    asked.getPinId(), asked.getBucketBytes(), ByteString.copyFrom(last))));
        return;
      }
      last = cursor.copyKey();
      page.addUploads(
          UploadRows.show(Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength()))
              .setKey(NumberedKeys.keyOf(last)));
    }
  }

  /** Returns the row after which the page starts, or null for a bad token. */
  private byte @Nullable [] after() {
    if (asked.getContinuationToken().isEmpty()) {
      long id = asked.getAfterUploadId() == 0 ? -1 : asked.getAfterUploadId();
      return asked.getStartAfter().isEmpty()
          ? RowKind.UPLOAD.first()
          : UploadRows.key(asked.getBucketBytes(), asked.getStartAfter(), id).bytes();
    }
    ByteString row =
        tokens.decode(asked.getPinId(), asked.getBucketBytes(), asked.getContinuationTokenBytes());
    return row == null ? null : row.toByteArray();
  }
}
