package quarry.meta.gateway.json;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.UpdateBucket;

/** Translates the fields of writes. Limits are the node's to check. */
final class WriteRequests {
  private WriteRequests() {}

  static CreateBucket createBucket(Fields in) {
    UpdateBucket initial = bucketSettings(in).build();
    return initial.equals(UpdateBucket.getDefaultInstance())
        ? CreateBucket.getDefaultInstance()
        : CreateBucket.newBuilder().setInitial(initial).build();
  }

  static UpdateBucket updateBucket(Fields in) {
    UpdateBucket.Builder update = bucketSettings(in);
    if (in.has("complete")) {
      update.setComplete(in.flag("complete"));
    }
    // On the wire 0 means no condition.
    if (in.has("ifId") && update.setIfId(in.number("ifId")).getIfId() == 0) {
      throw Fields.wrong("ifId", "the id that stat-bucket gave");
    }
    return update.build();
  }

  private static UpdateBucket.Builder bucketSettings(Fields in) {
    UpdateBucket.Builder update = UpdateBucket.newBuilder();
    if (in.has("owner")) {
      update.setOwner(in.text("owner"));
    }
    if (in.has("quotaBytes")) {
      update.setQuotaBytes(in.numberFrom(Limits.NO_QUOTA, "quotaBytes"));
    }
    if (in.has("quotaObjects")) {
      update.setQuotaObjects(in.numberFrom(Limits.NO_QUOTA, "quotaObjects"));
    }
    return update.putAllSettings(in.base64MapOrEmpty("settings"));
  }

  static Put put(Fields in) {
    Put.Builder put =
        Put.newBuilder()
            .setRecord(record(in))
            .setIfAbsent(in.flag("ifAbsent"))
            .setIfExists(in.flag("ifExists"));
    conditions(in, put::setIfMatch, put::setIfVersion);
    return put.setKeepModified(in.has("modifiedMs")).build();
  }

  private static void conditions(Fields in, Consumer<String> ifMatch, LongConsumer ifVersion) {
    if (in.has("ifMatch")) {
      ifMatch.accept(in.text("ifMatch"));
    }
    if (in.has("ifVersion")) {
      ifVersion.accept(in.number("ifVersion"));
    }
  }

  private static ObjectRecord record(Fields in) {
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder()
            .setKey(in.utf8("key"))
            .setSize(in.number("size"))
            .setEtag(in.text("etag"))
            .setStorageClass(in.textOrEmpty("storageClass"))
            .setContentType(in.textOrEmpty("contentType"))
            .setModifiedMs(in.numberOrZero("modifiedMs"))
            .setLocation(in.base64OrEmpty("location"))
            .setAttributes(in.base64OrEmpty("attributes"));
    in.textMapOrEmpty("userMetadata")
        .forEach(
            (name, value) ->
                record.addUserMetadata(MetadataEntry.newBuilder().setName(name).setValue(value)));
    if (in.has("body")) {
      record.setBody(in.base64OrEmpty("body"));
    }
    return record.build();
  }

  static Delete delete(Fields in) {
    Delete.Builder delete =
        Delete.newBuilder().setKey(in.utf8("key")).setIfExists(in.flag("ifExists"));
    conditions(in, delete::setIfMatch, delete::setIfVersion);
    return delete.build();
  }

  static Rename rename(Fields in) {
    Rename.Builder rename =
        Rename.newBuilder()
            .setKey(in.utf8("key"))
            .setTo(in.utf8("to"))
            .setIfAbsent(in.flag("ifAbsent"))
            .setKeepModified(in.flag("keepModified"));
    conditions(in, rename::setIfMatch, rename::setIfVersion);
    if (in.has("ifTargetMatch")) {
      rename.setIfTargetMatch(in.text("ifTargetMatch"));
    }
    if (in.has("ifTargetVersion")) {
      rename.setIfTargetVersion(in.number("ifTargetVersion"));
    }
    return rename.build();
  }

  /** The attributes are required, so that leaving them out does not remove them. */
  static Patch patch(Fields in) {
    Patch.Builder patch =
        Patch.newBuilder().setKey(in.utf8("key")).setAttributes(in.base64("attributes"));
    conditions(in, patch::setIfMatch, patch::setIfVersion);
    return patch.build();
  }

  private static Check check(Fields in) {
    Check.Builder check =
        Check.newBuilder()
            .setKey(in.utf8("key"))
            .setIfAbsent(in.flag("ifAbsent"))
            .setIfExists(in.flag("ifExists"));
    conditions(in, check::setIfMatch, check::setIfVersion);
    return check.build();
  }

  static Batch batch(Fields in) {
    return Batch.newBuilder().addAllOps(in.objects("ops", WriteRequests::batchOp)).build();
  }

  private static BatchOp batchOp(Fields in) {
    BatchOp.Builder op = BatchOp.newBuilder();
    switch (in.text("op")) {
      case "put" -> op.setPut(put(in));
      case "delete" -> op.setDelete(delete(in));
      case "rename" -> op.setRename(rename(in));
      case "patch" -> op.setPatch(patch(in));
      case "check" -> op.setCheck(check(in));
      default ->
          throw Fields.wrong(
              in.name("op"), "\"put\", \"delete\", \"rename\", \"patch\" or \"check\"");
    }
    return (in.has("bucket") ? op.setBucket(in.text("bucket")) : op).build();
  }
}
