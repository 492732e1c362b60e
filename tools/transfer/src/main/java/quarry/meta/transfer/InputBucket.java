package quarry.meta.transfer;

import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.UpdateBucket;

/** What an import's files say of one bucket. Filled by one thread, then handed on. */
final class InputBucket {
  /** The exports that name it, in its own row or an object's. */
  final Set<ExportFormat.Origin> exports = new HashSet<>();

  /** Whether a row outside any export names it. */
  boolean namedElsewhere;

  boolean hasObjects;

  /** The least and the greatest {@link Begun#earliestMs} of the files that name it. */
  final LongSummaryStatistics begunMs = new LongSummaryStatistics();

  /** Whether a row names a blob, as its location or in a part. */
  boolean namesBlobs;

  /** Whether a row has an object with bytes, and does not say where they are. */
  boolean omitsData;

  /** The latest {@link Row#listedMs} of its rows. */
  long listedMs;

  /** Its own row, if it has one. */
  @Nullable Place row;

  /** From its own row, or else 0. */
  long createdMs;

  private Supplier<UpdateBucket> config = UpdateBucket::getDefaultInstance;

  /** Its owner, quotas and settings, from its own row. May read the disk. */
  UpdateBucket config() {
    return config.get();
  }

  /** The importing cluster's own export, if nothing else names the bucket. */
  ExportFormat.@Nullable Origin ownExport() {
    return namedElsewhere || exports.size() != 1
        ? null
        : exports.stream().filter(ExportFormat.Origin::isOwn).findAny().orElse(null);
  }

  void setRow(Place place, long createdMs, Supplier<UpdateBucket> config) {
    this.row = place;
    this.createdMs = createdMs;
    this.config = config;
  }

  void addObject(Row object) {
    nameIn(object.export(), object.begun());
    hasObjects = true;
    listedMs = Math.max(listedMs, object.listedMs());
    ObjectRecord record = object.state().record();
    namesBlobs |= !record.getLocation().isEmpty() || record.getPartListCount() > 0;
    omitsData |= !object.state().deleted() && record.getSize() > 0 && !object.state().hasData();
  }

  void addObjectsOf(InputBucket other) {
    exports.addAll(other.exports);
    namedElsewhere |= other.namedElsewhere;
    hasObjects |= other.hasObjects;
    begunMs.combine(other.begunMs);
    listedMs = Math.max(listedMs, other.listedMs);
    namesBlobs |= other.namesBlobs;
    omitsData |= other.omitsData;
  }

  void nameIn(ExportFormat.@Nullable Origin export, Begun begun) {
    begunMs.accept(begun.earliestMs());
    if (export == null) {
      namedElsewhere = true;
    } else {
      exports.add(export);
    }
  }
}
