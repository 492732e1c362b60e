package quarry.meta.client;

import java.time.Instant;
import quarry.meta.protocol.wire.BucketRecord;

/** A bucket. */
public record BucketInfo(String name, Instant created) {
  static BucketInfo of(BucketRecord record) {
    return new BucketInfo(record.getName(), Instant.ofEpochMilli(record.getCreatedMs()));
  }

  /** The wire form. */
  public BucketRecord toRecord() {
    return BucketRecord.newBuilder().setName(name).setCreatedMs(created.toEpochMilli()).build();
  }
}
