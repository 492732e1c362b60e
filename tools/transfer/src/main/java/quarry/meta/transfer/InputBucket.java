package quarry.meta.transfer;

import java.util.HashSet;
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

  boolean hasExportedObjects;

  /** Whether a row names a blob, as its location or in a part. */
  boolean namesBlobs;

  /** The latest {@link Row#listedMs} of its rows. */
  long listedMs;

  /** Its own row, if it has one. */
  @Nullable Place row;

  /** From its own row, or else 0. */
  long createdMs;

  private Supplier<UpdateBucket> config = UpdateBucket::getDefaultInstance;
  private ExportFormat.@Nullable Origin rowsExport;

  /** Its owner, quotas and settings, from its own row. May read the disk. */
  UpdateBucket config() {
    return config.get();
  }

  /** Keeps the last row, unless an earlier one is from a later export of the same log. */
  void addRow(
      Place place,
      long createdMs,
      Supplier<UpdateBucket> config,
      ExportFormat.@Nullable Origin export) {
    nameIn(export);
    if (export != null
        && rowsExport != null
        && rowsExport.sharesLogWith(export)
        && rowsExport.index() > export.index()) {
      return;
    }
    this.row = place;
    this.createdMs = createdMs;
    this.config = config;
    this.rowsExport = export;
  }

  void addObject(Row object) {
    nameIn(object.export());
    hasExportedObjects |= object.export() != null;
    listedMs = Math.max(listedMs, object.listedMs());
    ObjectRecord record = object.state().record();
    namesBlobs |= !record.getLocation().isEmpty() || record.getPartListCount() > 0;
  }

  void addObjectsOf(InputBucket other) {
    exports.addAll(other.exports);
    namedElsewhere |= other.namedElsewhere;
    hasExportedObjects |= other.hasExportedObjects;
    listedMs = Math.max(listedMs, other.listedMs);
    namesBlobs |= other.namesBlobs;
  }

  void nameIn(ExportFormat.@Nullable Origin export) {
    if (export == null) {
      namedElsewhere = true;
    } else {
      exports.add(export);
    }
  }
}
