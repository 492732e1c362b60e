package quarry.meta.transfer;

import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A version or delete marker that a key has.
 *
 * @param present its state has no id, so that it compares with rows as a plain record does
 * @param rank orders the key's versions
 * @param version of its record's last write
 */
record StoredVersion(Present present, long rank, boolean isNull, long version) {
  static StoredVersion of(ObjectRecord record, Present found) {
    return new StoredVersion(
        new Present(found.state().withoutId(), found.writer()),
        VersionIds.rank(record),
        record.getVersionId() == VersionIds.NULL,
        record.getVersion());
  }

  KeyState state() {
    return present.state();
  }
}
