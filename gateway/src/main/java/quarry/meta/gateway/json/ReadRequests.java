package quarry.meta.gateway.json;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatMany;

/** Translates the fields of reads. Limits are the node's to check. */
final class ReadRequests {
  private ReadRequests() {}

  static Stat stat(Fields in) {
    return Stat.newBuilder().setBucket(in.text("bucket")).setKey(in.utf8("key")).build();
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
            .setPinId(pinOrZero(in));
    if (in.has("maxKeys")) {
      list.setMaxKeys(in.boundOrZero("maxKeys"));
    }
    return list.build();
  }

  static ListBuckets listBuckets(Fields in) {
    return ListBuckets.newBuilder()
        .setPrefix(in.textOrEmpty("prefix"))
        .setStartAfter(in.textOrEmpty("startAfter"))
        .setMaxBuckets(in.boundOrZero("maxBuckets"))
        .setPinId(pinOrZero(in))
        .build();
  }

  static OpenPin openPin(Fields in) {
    return OpenPin.newBuilder()
        .setLeaseMs(in.boundOrZero("leaseMs"))
        .setRanges(in.boundOrZero("ranges"))
        .build();
  }

  static Scan scan(Fields in) {
    return Scan.newBuilder()
        .setPinId(in.id("pin"))
        .setFrom(in.base64OrEmpty("from"))
        .setTo(in.base64OrEmpty("to"))
        .setMaxBytes(in.boundOrZero("maxBytes"))
        .setFullRecords(in.flag("fullRecords"))
        .build();
  }

  static ReadChanges changes(Fields in) {
    return ReadChanges.newBuilder()
        .setAfterIndex(in.number("afterIndex"))
        .setMaxBytes(in.boundOrZero("maxBytes"))
        .setWaitMs(in.boundOrZero("waitMs"))
        .build();
  }

  private static long pinOrZero(Fields in) {
    return in.has("pin") ? in.id("pin") : 0;
  }
}
