package quarry.meta.protocol;

import static quarry.meta.protocol.FieldRules.known;
import static quarry.meta.protocol.FieldRules.require;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;

/** The rules for writes. */
final class WriteRules {
  private WriteRules() {}

  static void id(WriteId id) throws InvalidRequest {
    require(id.getSession() > 0, "The write id has no session");
    require(id.getSequence() > 0, "The write id's sequence must be from 1 to 2^63 - 1");
    require(
        id.getSettledBelow() >= 0 && id.getSettledBelow() <= id.getSequence(),
        "The write id calls its own sequence settled");
  }

  static void idempotency(Idempotency idempotency) throws InvalidRequest {
    int bytes = idempotency.getKey().size();
    require(
        bytes >= 1 && bytes <= IdempotencyKeys.MAX_BYTES,
        "An idempotency key must have from 1 to " + IdempotencyKeys.MAX_BYTES + " bytes");
    require(
        idempotency.getFormerKey().size() <= IdempotencyKeys.MAX_BYTES, "formerKey is too long");
  }

  static void write(Write write) throws InvalidRequest {
    if (write.hasTest()) {
      known(known(write.getTest()).getEtagIn());
      known(write.getTest().getEtagNotIn());
      require(
          write.hasPut() || write.hasDelete() || write.hasCopy(),
          "Only a put, delete or copy takes a test");
    }
    require(write.getKindCase() != Write.KindCase.KIND_NOT_SET, "The write is of no known kind");
    if (!write.hasOpenSession() && !write.hasCloseSession()) {
      FieldRules.bucket(write.getBucket());
    }
    require(
        !write.getReturnPrevious() || !Writes.operations(write).isEmpty(),
        "Only a put, delete, rename, copy, patch or batch can return the previous record");
    switch (write.getKindCase()) {
      case PUT -> put(write.getPut());
      case DELETE -> delete(write.getDelete());
      case RENAME -> rename(write.getRename());
      case PATCH -> patch(write.getPatch());
      case COPY -> copy(write.getCopy());
      case BATCH -> batch(write);
      case BEGIN_UPLOAD -> UploadRules.begin(write.getBeginUpload());
      case PUT_PART -> UploadRules.putPart(write.getPutPart());
      case COMPLETE_UPLOAD -> UploadRules.complete(write.getCompleteUpload());
      case ABORT_UPLOAD -> UploadRules.abort(write.getAbortUpload());
      case CREATE_BUCKET -> BucketRules.create(write.getCreateBucket());
      case DELETE_BUCKET -> known(write.getDeleteBucket());
      case UPDATE_BUCKET -> BucketRules.update(write.getUpdateBucket());
      case BEGIN_MIGRATION -> known(write.getBeginMigration());
      case FINISH_MIGRATION -> known(write.getFinishMigration());
      case OPEN_SESSION -> known(write.getOpenSession());
      case CLOSE_SESSION -> known(write.getCloseSession());
      default -> {}
    }
  }

  static void put(Put put) throws InvalidRequest {
    known(put.getIfDeletes());
    if (put.hasBirth()) {
      ObjectRecord record = put.getRecord();
      birth(put.getBirth(), !record.getLocation().isEmpty() || record.getPartListCount() > 0);
    }
    FieldRules.record(known(put).getRecord());
    VersionRules.put(put);
    if (put.getIfAbsent()) {
      onlyAbsent(put.getIfExists(), put.hasIfMatch(), put.hasIfVersion());
    }
    FieldRules.label("ifMatch", put.getIfMatch(), Limits.ETAG_BYTES);
    version(put.getIfVersion());
    if (put.getKeepModified()) {
      FieldRules.time("The modification time", put.getRecord().getModifiedMs());
    }
  }

  static void birth(BirthToken token, boolean hasLocation) throws InvalidRequest {
    known(token);
    require(hasLocation, "A birth token needs a location");
  }

  private static void delete(Delete delete) throws InvalidRequest {
    FieldRules.key("key", known(delete).getKey());
    FieldRules.label("ifMatch", delete.getIfMatch(), Limits.ETAG_BYTES);
    version(delete.getIfVersion());
    VersionRules.id(delete.getVersionId());
    require(!delete.hasVersionId() || !delete.hasMarkerMs(), "A delete marker takes no versionId");
    require(!delete.getIfAbsent() || delete.hasMarkerMs(), "Only a delete marker takes ifAbsent");
    require(
        !(delete.getIfAbsent() && delete.getIfExists()),
        "ifAbsent and ifExists exclude each other");
    known(delete.getIfDeletes());
    require(!delete.hasIfDeletes() || delete.hasMarkerMs(), "Only a delete marker takes ifDeletes");
    FieldRules.time("The delete marker's time", delete.getMarkerMs());
  }

  private static void rename(Rename rename) throws InvalidRequest {
    FieldRules.key("key", known(rename).getKey());
    FieldRules.key("to", rename.getTo());
    version(rename.getIfVersion());
    version(rename.getIfTargetVersion());
    FieldRules.label("ifMatch", rename.getIfMatch(), Limits.ETAG_BYTES);
    FieldRules.label("ifTargetMatch", rename.getIfTargetMatch(), Limits.ETAG_BYTES);
    require(
        !rename.getIfAbsent() || !(rename.hasIfTargetMatch() || rename.hasIfTargetVersion()),
        "ifAbsent excludes the other conditions on the target");
  }

  private static void copy(Copy copy) throws InvalidRequest {
    known(known(copy).getDescription());
    rename(Writes.asRename(copy));
    VersionRules.id(copy.getVersionId());
    if (copy.hasFromBucket()) {
      FieldRules.bucket(copy.getFromBucket());
    }
    FieldRules.record(Writes.copied(copy, ObjectRecord.getDefaultInstance()));
  }

  private static void patch(Patch patch) throws InvalidRequest {
    FieldRules.key("key", known(patch).getKey());
    FieldRules.length("attributes", patch.getAttributes().size(), Limits.ATTRIBUTES_BYTES);
    FieldRules.label("ifMatch", patch.getIfMatch(), Limits.ETAG_BYTES);
    version(patch.getIfVersion());
    VersionRules.id(patch.getVersionId());
  }

  private static void check(Check check) throws InvalidRequest {
    FieldRules.key("key", known(check).getKey());
    FieldRules.label("ifMatch", check.getIfMatch(), Limits.ETAG_BYTES);
    version(check.getIfVersion());
    if (check.getIfAbsent()) {
      onlyAbsent(check.getIfExists(), check.hasIfMatch(), check.hasIfVersion());
    } else {
      require(
          check.getIfExists() || check.hasIfMatch() || check.hasIfVersion(),
          "A check needs a condition");
    }
  }

  private static void onlyAbsent(boolean ifExists, boolean ifMatch, boolean ifVersion)
      throws InvalidRequest {
    require(!ifExists, "ifAbsent and ifExists exclude each other");
    require(!ifMatch, "ifAbsent and ifMatch exclude each other");
    require(!ifVersion, "ifAbsent and ifVersion exclude each other");
  }

  private static void version(long ifVersion) throws InvalidRequest {
    require(ifVersion >= 0, "ifVersion must be from 0 to 2^63 - 1");
  }

  private static void batch(Write write) throws InvalidRequest {
    Batch batch = known(write.getBatch());
    count("operations", batch.getOpsCount());
    Map<String, Set<ByteString>> keysByBucket = new HashMap<>();
    Set<Map.Entry<String, ByteString>> checked = new HashSet<>();
    Map<Map.Entry<String, ByteString>, Set<Long>> removedVersions = new HashMap<>();
    keysByBucket.put(write.getBucket(), new HashSet<>(2 * batch.getOpsCount()));
    for (int i = 0; i < batch.getOpsCount(); i++) {
      try {
        BatchOp op = batch.getOps(i);
        operation(op);
        if (op.hasBucket()) {
          FieldRules.bucket(op.getBucket());
        }
        Set<ByteString> keys =
            keysByBucket.computeIfAbsent(Writes.bucket(write, op), any -> new HashSet<>());
        if (op.hasRename()) {
          addDistinct(op.getRename().getKey(), keys);
        }
        if (op.hasCopy()) {
          Copy copy = op.getCopy();
          String from = copy.hasFromBucket() ? copy.getFromBucket() : Writes.bucket(write, op);
          if (keysByBucket.getOrDefault(from, Set.of()).contains(copy.getKey())
              && !checked.contains(Map.entry(from, copy.getKey()))) {
            throw new InvalidRequest(
                "an earlier operation of this batch changes the source "
                    + Texts.quote(copy.getKey().toStringUtf8()));
          }
        } else if (op.hasCheck()) {
          checked.add(Map.entry(Writes.bucket(write, op), Writes.target(op)));
        }
        if (op.getDelete().hasVersionId()) {
          Set<Long> ids =
              removedVersions.computeIfAbsent(
                  Map.entry(Writes.bucket(write, op), Writes.target(op)), any -> new HashSet<>());
          require(ids.add(op.getDelete().getVersionId()), "this version is already in this batch");
          if (ids.size() > 1) {
            continue;
          }
        }
        addDistinct(Writes.target(op), keys);
      } catch (InvalidRequest e) {
        throw e.within("ops[" + i + "]");
      }
    }
  }

  private static void addDistinct(ByteString key, Set<ByteString> keys) throws InvalidRequest {
    if (!keys.add(key)) {
      throw new InvalidRequest(
          "the key " + Texts.quote(key.toStringUtf8()) + " is already in this batch");
    }
  }

  static void count(String what, int count) throws InvalidRequest {
    if (count < 1 || count > Limits.BATCH_KEYS) {
      throw new InvalidRequest(
          "There are " + count + " " + what + "; from 1 to " + Limits.BATCH_KEYS + " are allowed");
    }
  }

  private static void operation(BatchOp op) throws InvalidRequest {
    switch (known(op).getOpCase()) {
      case PUT -> put(op.getPut());
      case DELETE -> delete(op.getDelete());
      case RENAME -> rename(op.getRename());
      case PATCH -> patch(op.getPatch());
      case CHECK -> check(op.getCheck());
      case COPY -> copy(op.getCopy());
      case OP_NOT_SET ->
          throw new InvalidRequest("not a put, a delete, a rename, a copy, a patch or a check");
    }
  }
}
