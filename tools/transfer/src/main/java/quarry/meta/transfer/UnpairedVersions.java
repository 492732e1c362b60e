package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * What is left of one key's rows and versions after pairing them. The invariant: a later write
 * explains only the version that it changed, and that version explains at most one row. Not
 * thread-safe.
 */
final class UnpairedVersions {
  /** The time tells a null version from the one that replaces it. */
  private record Identity(long id, long modifiedMs) {
    static Identity of(StoredVersion version) {
      long id = version.isNull() ? VersionIds.NULL : version.rank();
      return new Identity(id, version.state().record().getModifiedMs());
    }
  }

  final BucketComparison counts;
  final ByteString key;

  /** Oldest first. */
  private final List<Row> rows = new ArrayList<>();

  /** How many of those are judged here. The newest may only keep its version from the others. */
  private int judgedRows;

  private final List<StoredVersion> unlisted = new ArrayList<>();
  private final Set<Identity> paired = new HashSet<>();

  /**
   * The versions that a write has changed or removed since the inventory, and that may be a row's.
   */
  private final Map<Identity, StoredVersion> written = new HashMap<>();

  private final Set<Identity> explainedUnlisted = new HashSet<>();

  UnpairedVersions(BucketComparison counts, ByteString key) {
    this.counts = counts;
    this.key = key;
  }

  void addPaired(StoredVersion version) {
    paired.add(Identity.of(version));
  }

  /** Takes the rows oldest first. Only the last may be one that is judged elsewhere. */
  void addRow(Row row, boolean isJudged) {
    rows.add(row);
    judgedRows += isJudged ? 1 : 0;
  }

  void addUnlisted(StoredVersion version) {
    unlisted.add(version);
  }

  boolean isEmpty() {
    return judgedRows == 0 && unlisted.isEmpty();
  }

  /** An estimate of its memory, for records that each have this overhead. */
  long bytes(int overhead) {
    List<KeyState> states = new ArrayList<>();
    rows.forEach(row -> states.add(row.state()));
    unlisted.forEach(version -> states.add(version.state()));
    // Each may come again from the log.
    return 2 * states.stream().mapToLong(it -> it.record().getSerializedSize() + overhead).sum()
        + (long) paired.size() * overhead / 4;
  }

  /** Takes a change to the key's object, or to one of its old versions. */
  void onChange(Change change) {
    ObjectRecord record = change.hasBefore() ? change.getBefore() : change.getAfter();
    StoredVersion version =
        StoredVersion.of(record, new Present(KeyState.stored(key, record), Present.Writer.UNKNOWN));
    Identity identity = Identity.of(version);
    if (change.getKind() == Change.Kind.OLD_VERSION
        && unlisted.stream().map(Identity::of).anyMatch(identity::equals)) {
      explainedUnlisted.add(identity);
    }
    // One that has only become old cannot be why a row has no version.
    if (change.hasBefore() && mayBeOfARow(version, identity)) {
      written.putIfAbsent(identity, version);
    }
  }

  private boolean mayBeOfARow(StoredVersion version, Identity identity) {
    Present held = version.present();
    return !paired.contains(identity)
        && rows.stream()
            .anyMatch(row -> SameObject.isVersion(row, held) || SameObject.isUploadOf(row, held));
  }

  void forgetChanges() {
    written.clear();
    explainedUnlisted.clear();
  }

  /** Hands over the cause of each mismatch, and whether a write explains it. */
  void judge(BiConsumer<String, Boolean> verdicts) {
    // The log has no bodies or parts, and the write may have changed any other field.
    VersionMatches matches =
        new VersionMatches(rows, List.copyOf(written.values()), (_, _) -> true);
    for (int i = 0; i < judgedRows; i++) {
      verdicts.accept(
          rows.get(i).state().deleted()
              ? "lacks a delete marker that the inventory has"
              : "lacks an old version that the inventory has, or has it with other fields",
          matches.of(i) != null);
    }
    for (StoredVersion version : unlisted) {
      verdicts.accept(
          "has %s that the inventory lacks"
              .formatted(version.state().deleted() ? "a delete marker" : "an old version"),
          explainedUnlisted.contains(Identity.of(version)));
    }
  }
}
