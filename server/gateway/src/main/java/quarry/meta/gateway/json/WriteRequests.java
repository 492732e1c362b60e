package quarry.meta.gateway.json;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.BucketConfigFields;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteOrBuilder;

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
    // On the wire 0 means no condition.
    if (in.has("ifId") && update.setIfId(in.number("ifId")).getIfId() == 0) {
      throw Fields.wrong("ifId", "the id that stat-bucket gave");
    }
    return update.build();
  }

  private static UpdateBucket.Builder bucketSettings(Fields in) {
    UpdateBucket.Builder update = UpdateBucket.newBuilder();
    if (in.has("complete")) {
      update.setComplete(in.flag("complete"));
    }
    if (in.has("owner")) {
      update.setOwner(in.text("owner"));
    }
    if (in.has("quotaBytes")) {
      update.setQuotaBytes(in.numberFrom(Limits.NO_QUOTA, "quotaBytes"));
    }
    if (in.has("quotaObjects")) {
      update.setQuotaObjects(in.numberFrom(Limits.NO_QUOTA, "quotaObjects"));
    }
    if (in.has("versioning")) {
      update.setVersioning(
          BucketConfigFields.parseVersioning(in.text("versioning"))
              .orElseThrow(() -> Fields.wrong("versioning", "\"enabled\" or \"suspended\"")));
    }
    if (in.has("countBlobs")) {
      update.setCountBlobs(in.flag("countBlobs"));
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
    birthToken(in, put::setBirth);
    return put.setKeepModified(in.has("modifiedMs")).build();
  }

  static void birthToken(Fields in, Consumer<BirthToken> token) {
    if (in.has("birthToken")) {
      String text = in.text("birthToken");
      try {
        token.accept(BirthTokens.parse(text));
      } catch (IllegalArgumentException e) {
        throw Fields.wrong(in.name("birthToken"), "the text that birth-token gave");
      }
    }
  }

  /**
   * Marks the puts whose programs may not have heard of attributes. A batch can have several
   * authors.
   */
  static void markPutsWithoutAttributes(Fields in, Request.Builder request) {
    WriteOrBuilder write = request.getWriteOrBuilder();
    boolean anyLacks = write.hasPut() && !in.has("attributes");
    List<Integer> named = new ArrayList<>();
    for (int i = 0; i < write.getBatch().getOpsCount(); i++) {
      if (in.hasAt("ops", i, "attributes")) {
        named.add(i);
      } else {
        anyLacks |= write.getBatch().getOps(i).hasPut();
      }
    }
    if (anyLacks && !write.getObjectModel()) {
      request.setCallerAge(CallerAge.MAY_NOT_KNOW_ATTRIBUTES).addAllOpsWithAttributes(named);
    }
  }

  static void conditions(Fields in, Consumer<String> ifMatch, LongConsumer ifVersion) {
    if (in.has("ifMatch")) {
      ifMatch.accept(in.text("ifMatch"));
    }
    if (in.has("ifVersion")) {
      ifVersion.accept(in.number("ifVersion"));
    }
  }

  /** The key, and the fields that say nothing of the data. */
  static ObjectRecord.Builder description(Fields in) {
    return ObjectRecord.newBuilder()
        .setKey(in.utf8("key"))
        .setStorageClass(in.textOrEmpty("storageClass"))
        .setContentType(in.textOrEmpty("contentType"))
        .addAllUserMetadata(userMetadata(in))
        .setAttributes(in.base64OrEmpty("attributes"));
  }

  private static ObjectRecord record(Fields in) {
    ObjectRecord.Builder record =
        description(in)
            .setSize(in.number("size"))
            .setEtag(in.text("etag"))
            .setModifiedMs(in.numberOrZero("modifiedMs"))
            .setLocation(in.base64OrEmpty("location"))
            .setUploadId(in.has("uploadId") ? UploadRequests.id(in) : 0);
    if (in.has("body")) {
      record.setBody(in.base64OrEmpty("body"));
    }
    return record.build();
  }

  static Delete delete(Fields in) {
    Delete.Builder delete =
        Delete.newBuilder().setKey(in.utf8("key")).setIfExists(in.flag("ifExists"));
    conditions(in, delete::setIfMatch, delete::setIfVersion);
    in.versionId("versionId", delete::setVersionId);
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
    targetConditions(in, rename::setIfTargetMatch, rename::setIfTargetVersion);
    return rename.build();
  }

  private static void targetConditions(
      Fields in, Consumer<String> ifMatch, LongConsumer ifVersion) {
    if (in.has("ifTargetMatch")) {
      ifMatch.accept(in.text("ifTargetMatch"));
    }
    if (in.has("ifTargetVersion")) {
      ifVersion.accept(in.number("ifTargetVersion"));
    }
  }

  /** In JSON the write's bucket is the source's, and on the wire it is the target's. */
  static void copy(Fields in, Write.Builder write) {
    Copy.Builder copy = copy(in);
    if (in.has("toBucket")) {
      copy.setFromBucket(write.getBucket());
      write.setBucket(in.text("toBucket"));
    }
    write.setCopy(copy);
  }

  private static Copy.Builder copy(Fields in) {
    Copy.Builder copy =
        Copy.newBuilder()
            .setKey(in.utf8("key"))
            .setTo(in.utf8("to"))
            .setIfAbsent(in.flag("ifAbsent"));
    conditions(in, copy::setIfMatch, copy::setIfVersion);
    in.versionId("versionId", copy::setVersionId);
    targetConditions(in, copy::setIfTargetMatch, copy::setIfTargetVersion);
    if (in.has("storageClass")) {
      copy.setStorageClass(in.text("storageClass"));
    }
    if (in.has("attributes")) {
      copy.setAttributes(in.base64("attributes"));
    }
    if (in.has("contentType") || in.has("userMetadata")) {
      copy.getDescriptionBuilder()
          .setContentType(in.textOrEmpty("contentType"))
          .addAllUserMetadata(userMetadata(in));
    }
    return copy;
  }

  private static List<MetadataEntry> userMetadata(Fields in) {
    return in.textMapOrEmpty("userMetadata").entrySet().stream()
        .map(
            each ->
                MetadataEntry.newBuilder().setName(each.getKey()).setValue(each.getValue()).build())
        .toList();
  }

  /** The attributes are required, so that leaving them out does not remove them. */
  static Patch patch(Fields in) {
    Patch.Builder patch =
        Patch.newBuilder().setKey(in.utf8("key")).setAttributes(in.base64("attributes"));
    conditions(in, patch::setIfMatch, patch::setIfVersion);
    in.versionId("versionId", patch::setVersionId);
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

  static Batch batch(Fields in, String bucket) {
    return Batch.newBuilder().addAllOps(in.objects("ops", op -> batchOp(op, bucket))).build();
  }

  private static BatchOp batchOp(Fields in, String batchBucket) {
    BatchOp.Builder op = BatchOp.newBuilder();
    switch (in.text("op")) {
      case "put" -> op.setPut(put(in));
      case "delete" -> op.setDelete(delete(in));
      case "rename" -> op.setRename(rename(in));
      case "copy" -> op.setCopy(copy(in));
      case "patch" -> op.setPatch(patch(in));
      case "check" -> op.setCheck(check(in));
      default ->
          throw Fields.wrong(
              in.name("op"), "\"put\", \"delete\", \"rename\", \"copy\", \"patch\" or \"check\"");
    }
    if (in.has("bucket")) {
      op.setBucket(in.text("bucket"));
    }
    if (op.hasCopy() && in.has("toBucket")) {
      op.getCopyBuilder().setFromBucket(op.hasBucket() ? op.getBucket() : batchBucket);
      op.setBucket(in.text("toBucket"));
    }
    return op.build();
  }
}
