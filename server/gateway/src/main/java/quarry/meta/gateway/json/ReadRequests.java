package quarry.meta.gateway.json;

import com.google.protobuf.ByteString;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.CursorTokens;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.StatVersion;
import quarry.meta.protocol.wire.Summarize;

/** Translates the fields of reads. Limits are the node's to check. */
final class ReadRequests {
  private ReadRequests() {}

  static void stat(Fields in, Request.Builder request) {
    Stat stat = Stat.newBuilder().setBucket(in.text("bucket")).setKey(in.utf8("key")).build();
    request.setStat(stat);
    in.versionId(
        "versionId",
        id ->
            request.setStatVersion(
                StatVersion.newBuilder()
                    .setBucket(stat.getBucket())
                    .setKey(stat.getKey())
                    .setVersionId(id)));
  }

  static ListVersions listVersions(Fields in) {
    ListVersions.Builder list =
        ListVersions.newBuilder()
            .setBucket(in.text("bucket"))
            .setPrefix(in.utf8OrEmpty("prefix"))
            .setDelimiter(in.utf8OrEmpty("delimiter"))
            .setStartAfter(in.utf8OrEmpty("startAfter"))
            .setContinuationToken(in.textOrEmpty("continuationToken"))
            .setPinId(pinOrZero(in))
            .setFullRecords(in.flag("fullRecords"));
    in.versionId("afterVersionId", list::setAfterVersionId);
    return (in.has("maxKeys") ? list.setMaxKeys(in.boundOrZero("maxKeys")) : list).build();
  }

  static StatMany statMany(Fields in) {
    return StatMany.newBuilder()
        .setBucket(in.text("bucket"))
        .addAllKeys(in.texts("keys").stream().map(ByteString::copyFromUtf8).toList())
        .build();
  }

  static ListObjects list(Fields in) {
    ListObjects.Builder list =
        ListObjects.newBuilder()
            .setBucket(in.text("bucket"))
            .setPrefix(in.utf8OrEmpty("prefix"))
            .setDelimiter(in.utf8OrEmpty("delimiter"))
            .setStartAfter(in.utf8OrEmpty("startAfter"))
            .setContinuationToken(in.textOrEmpty("continuationToken"))
            .setPinId(pinOrZero(in))
            .setFullRecords(in.flag("fullRecords"))
            .setModifiedSinceMs(in.numberOrZero("modifiedSinceMs"))
            .setFrom(in.base64OrEmpty("from"))
            .setTo(in.base64OrEmpty("to"));
    if (in.has("glob")) {
      list.setGlob(in.utf8("glob"));
    }
    if (in.has("maxKeys")) {
      list.setMaxKeys(in.boundOrZero("maxKeys"));
    }
    return list.build();
  }

  static Summarize summarize(Fields in) {
    return Summarize.newBuilder()
        .setBucket(in.text("bucket"))
        .setPrefix(in.utf8OrEmpty("prefix"))
        .setContinuationToken(in.textOrEmpty("continuationToken"))
        .setPinId(pinOrZero(in))
        .setFrom(in.base64OrEmpty("from"))
        .setTo(in.base64OrEmpty("to"))
        .build();
  }

  static StatBucket statBucket(Fields in) {
    return StatBucket.newBuilder().setBucket(in.text("bucket")).setDetails(true).build();
  }

  static ListBuckets listBuckets(Fields in) {
    return ListBuckets.newBuilder()
        .setPrefix(in.textOrEmpty("prefix"))
        .setStartAfter(in.textOrEmpty("startAfter"))
        .setMaxBuckets(Math.min(in.boundOrZero("maxBuckets"), Limits.PAGE_BUCKETS))
        .setDetails(in.flag("details"))
        .setPinId(pinOrZero(in))
        .build();
  }

  static OpenPin openPin(Fields in) {
    OpenPin.Builder pin =
        OpenPin.newBuilder()
            .setLeaseMs(in.boundOrZero("leaseMs"))
            .setRanges(in.boundOrZero("ranges"))
            .setObjectModel(in.flag("objectModel"))
            .setPrefix(in.utf8OrEmpty("prefix"));
    return (in.has("bucket") ? pin.setBucket(in.text("bucket")) : pin).build();
  }

  static Scan scan(Fields in) {
    return Scan.newBuilder()
        .setPinId(in.id("pin"))
        .setFrom(in.base64OrEmpty("from"))
        .setTo(in.base64OrEmpty("to"))
        .setMaxBytes(in.boundOrZero("maxBytes"))
        .setFullRecords(in.flag("fullRecords"))
        // The refusal is for old backup programs, and none of those speaks JSON.
        .setKnowsOtherRows(true)
        .build();
  }

  /** A cursor also names the request's cluster and history. */
  static void changes(Fields in, Request.Builder request) {
    ReadChanges.Builder changes =
        request
            .getReadChangesBuilder()
            .setMaxBytes(in.boundOrZero("maxBytes"))
            .setWaitMs(in.boundOrZero("waitMs"))
            .setObjectModel(in.flag("objectModel"))
            .setPrefix(in.utf8OrEmpty("prefix"));
    if (in.has("bucket")) {
      changes.setBucket(in.text("bucket"));
    }
    if (in.has("knownKinds")) {
      changes.addAllKnownKinds(KindNames.parse(in.texts("knownKinds")));
    }
    if (in.has("sinceMs")) {
      if (in.has("cursor") || in.has("afterIndex")) {
        throw Refusal.invalidArgument("sinceMs takes the place of cursor and afterIndex");
      }
      changes.setSinceMs(in.number("sinceMs"));
      return;
    } else if (!in.has("cursor")) {
      changes.setAfterIndex(bareIndex(in));
      return;
    }
    if (in.has("afterIndex")
        || in.has("trustIndex")
        || in.has("clusterId")
        || in.has("historyId")) {
      throw Refusal.invalidArgument(
          "cursor takes the place of afterIndex, trustIndex, clusterId and historyId");
    }
    LogCursor cursor = cursor(in);
    changes.setAfterIndex(cursor.getIndex()).setAfterHash(cursor.getHash());
    request.setClusterId(cursor.getClusterId()).setHistoryId(cursor.getHistoryId());
    if (cursor.getEra() != 0) {
      request.setSeenIndex(cursor.getEraIndex()).setSeenEra(cursor.getEra());
    }
  }

  /** Every log has the same start, so only a later index can be another log's. */
  private static long bareIndex(Fields in) {
    long index = in.number("afterIndex");
    if (!in.flag("trustIndex") && index > 0) {
      throw Refusal.invalidArgument(
          "afterIndex cannot show whether the voters have gone back to old disks since. Send the"
              + " cursor that open-pin or changes gave, or add trustIndex: true if you know that"
              + " they have not");
    }
    return index;
  }

  private static LogCursor cursor(Fields in) {
    try {
      return CursorTokens.parse(in.text("cursor"));
    } catch (IllegalArgumentException e) {
      throw Fields.wrong("cursor", "the text that open-pin or changes gave");
    }
  }

  static long pinOrZero(Fields in) {
    return in.has("pin") ? in.id("pin") : 0;
  }
}
