package quarry.meta.transfer;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an import's files say of one bucket. Filled by one thread, then handed on. */
final class InputBucket {
  /** The exports that name it, in its own row or an object's. */
  final Set<ExportFormat.Origin> exports = new HashSet<>();

  /** Whether a row outside any export names it. */
  boolean namedElsewhere;

  boolean hasExportedObjects;

  /** Its own row, if it has one. */
  @Nullable Place row;

  /** From its own row, or else 0. */
  long createdMs;

  void nameIn(ExportFormat.@Nullable Origin export) {
    if (export == null) {
      namedElsewhere = true;
    } else {
      exports.add(export);
    }
  }
}
