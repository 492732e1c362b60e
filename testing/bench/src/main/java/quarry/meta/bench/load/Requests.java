package quarry.meta.bench.load;

import static com.google.protobuf.ByteString.copyFromUtf8;

import java.util.List;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PageForm;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** The requests that the benchmark sends. Reads are linearizable, as by default. */
final class Requests {
  private Requests() {}

  static Request stat(String bucket, String key) {
    return Request.newBuilder()
        .setStat(Stat.newBuilder().setBucket(bucket).setKey(copyFromUtf8(key)))
        .build();
  }

  static Request list(
      String bucket, String prefix, String delimiter, String startAfter, int maxKeys) {
    return Request.newBuilder()
        .setPageForm(PageForm.GROUPED_PAGE)
        .setListObjects(
            ListObjects.newBuilder()
                .setBucket(bucket)
                .setPrefix(copyFromUtf8(prefix))
                .setDelimiter(copyFromUtf8(delimiter))
                .setStartAfter(copyFromUtf8(startAfter))
                .setMaxKeys(maxKeys))
        .build();
  }

  static Request markComplete(String bucket) {
    return write(
        bucket,
        Write.newBuilder()
            .setUpdateBucket(UpdateBucket.newBuilder().setComplete(true).setProved(true)));
  }

  static Request createBucket(String bucket) {
    return write(bucket, Write.newBuilder().setCreateBucket(CreateBucket.getDefaultInstance()));
  }

  static Request put(String bucket, ObjectRecord record) {
    return write(bucket, Write.newBuilder().setPut(Put.newBuilder().setRecord(record)));
  }

  static Request putIfMatch(String bucket, ObjectRecord record, String etag) {
    return write(
        bucket, Write.newBuilder().setPut(Put.newBuilder().setRecord(record).setIfMatch(etag)));
  }

  static Request delete(String bucket, String key) {
    return write(bucket, Write.newBuilder().setDelete(deletion(key)));
  }

  static Request rename(String bucket, String key, String to) {
    Rename.Builder rename = Rename.newBuilder().setKey(copyFromUtf8(key)).setTo(copyFromUtf8(to));
    return write(bucket, Write.newBuilder().setRename(rename));
  }

  static Request putAll(String bucket, List<ObjectRecord> records) {
    Batch.Builder batch = Batch.newBuilder();
    records.forEach(r -> batch.addOps(BatchOp.newBuilder().setPut(Put.newBuilder().setRecord(r))));
    return write(bucket, Write.newBuilder().setBatch(batch));
  }

  static Request deleteAll(String bucket, List<String> keys) {
    Batch.Builder batch = Batch.newBuilder();
    keys.forEach(key -> batch.addOps(BatchOp.newBuilder().setDelete(deletion(key))));
    return write(bucket, Write.newBuilder().setBatch(batch));
  }

  private static Delete.Builder deletion(String key) {
    return Delete.newBuilder().setKey(copyFromUtf8(key));
  }

  private static Request write(String bucket, Write.Builder write) {
    return Request.newBuilder().setWrite(write.setBucket(bucket)).build();
  }
}
