package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Reply;

/** A page of the parts of an object or an upload. It adds up their offsets, on a worker. */
record PartsRead(ListParts asked) implements Read {
  @Override
  public Reply attempt(ReadContext context) {
    StoreView rows = context.view().rows();
    ByteString bucket = asked.getBucketBytes();
    if (asked.hasVersionId()) {
      return StatVersionRead.withRecord(
          context,
          bucket,
          asked.getKey(),
          asked.getVersionId(),
          version -> page(context, Records.decode(version)));
    }
    boolean isOpen = asked.getUploadId() != 0;
    byte[] stored =
        rows.get(
            isOpen
                ? UploadRows.key(bucket, asked.getKey(), asked.getUploadId()).bytes()
                : Keys.object(bucket, asked.getKey()));
    if (stored == null) {
      return rows.get(Keys.bucket(bucket)) == null
          ? ReadReplies.noSuchBucket(context.index())
          : Reply.newBuilder()
              .setIndex(context.index())
              .setError(isOpen ? ErrorCode.NO_SUCH_UPLOAD : ErrorCode.NO_SUCH_KEY)
              .build();
    }
    return page(context, isOpen ? UploadRows.show(stored).build() : Records.decode(stored));
  }

  private Reply page(ReadContext context, ObjectRecord record) {
    PartPage.Builder page = PartPage.newBuilder().setRecord(record);
    if (page.getRecord().getUploadId() != 0) {
      fill(page, page.getRecord().getUploadId(), context.view().rows());
    }
    return Replies.ok(context.index(), page.build());
  }

  private void fill(PartPage.Builder page, long id, StoreView rows) {
    PartRows.PartSet set = PartRows.PartSet.decode(rows.get(PartRows.PartSet.key(id).bytes()));
    long offset = 0;
    try (StoreCursor cursor = rows.cursor(PartRows.key(id, 1).bytes(), PartRows.end(id).bytes())) {
      while ((!asked.hasToByte() || offset < asked.getToByte()) && cursor.next()) {
        Part part = PartRows.decode(cursor.valueBuffer(), cursor.valueLength());
        if (!set.includes(part.getNumber())) {
          continue;
        }
        boolean isInRange =
            !asked.hasToByte()
                || Math.max(offset, asked.getFromByte())
                    < Math.min(offset + part.getSize(), asked.getToByte());
        if (part.getNumber() > asked.getAfterNumber() && isInRange) {
          if (page.getPartsCount() == Limits.pageParts(asked)) {
            page.setTruncated(true);
            return;
          }
          page.addParts(part.toBuilder().setOffset(offset));
        }
        offset += part.getSize();
      }
    }
  }
}
