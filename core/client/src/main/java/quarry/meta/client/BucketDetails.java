package quarry.meta.client;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.BucketTotals;
import quarry.meta.protocol.wire.Versioning;

/** A bucket with its id, owner, quotas, settings and totals, all at one index. */
public final class BucketDetails {
  /** What a bucket holds. A sum of sizes can pass 64 bits. */
  public record Totals(long objects, BigInteger bytes) {}

  private final BucketRecord record;

  BucketDetails(BucketRecord record) {
    this.record = record;
  }

  public BucketInfo info() {
    return BucketInfo.of(record);
  }

  /** Whether it was marked complete as it was made, or its mark has been proved since. */
  public boolean isProved() {
    return record.getProved();
  }

  /** A number that no other bucket ever has. It may be 0 while {@link #totals} is empty. */
  public long id() {
    return record.getId();
  }

  /** Empty if it has none. */
  public String owner() {
    return record.getConfig().getOwner();
  }

  public OptionalLong quotaBytes() {
    BucketConfig config = record.getConfig();
    return config.hasQuotaBytes() ? OptionalLong.of(config.getQuotaBytes()) : OptionalLong.empty();
  }

  public OptionalLong quotaObjects() {
    BucketConfig config = record.getConfig();
    return config.hasQuotaObjects()
        ? OptionalLong.of(config.getQuotaObjects())
        : OptionalLong.empty();
  }

  /** See {@link BucketUpdate#countBlobs}. */
  public boolean countsBlobs() {
    return record.getConfig().getCountBlobs();
  }

  public Versioning versioning() {
    return record.getConfig().getVersioning();
  }

  /** Whether it has ever counted or shared blobs. See {@link Session#withObjectModel}. */
  public boolean usesObjectModel() {
    return record.getObjectModel();
  }

  /** See {@link BucketUpdate#setting}. A listing leaves them out. */
  public Map<String, ByteString> settings() {
    return record.getSettingsMap();
  }

  /** Exact. Empty below format level 3, and after an upgrade until the bucket has been counted. */
  public Optional<Totals> totals() {
    BucketTotals totals = record.getTotals();
    return record.hasTotals()
        ? Optional.of(
            new Totals(totals.getObjects(), new BigInteger(1, totals.getBytes().toByteArray())))
        : Optional.empty();
  }

  /** The wire form. */
  public BucketRecord toRecord() {
    return record;
  }

  @Override
  public String toString() {
    return "BucketDetails[%s, id=%d, owner=%s, totals=%s]"
        .formatted(record.getName(), id(), owner(), totals());
  }
}
