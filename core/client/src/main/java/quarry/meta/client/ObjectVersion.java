package quarry.meta.client;

import quarry.meta.protocol.VersionIds;

/** A version of a key: its current object, an older one, or a delete marker. */
public record ObjectVersion(ObjectInfo object) {
  /** Opaque text, or "null". */
  public String id() {
    return VersionIds.format(object.record().getVersionId());
  }

  public String key() {
    return object.key();
  }

  /** Whether a listing gave it as its key's newest version. */
  public boolean isLatest() {
    return object.record().getLatest();
  }

  public boolean isDeleteMarker() {
    return object.record().getDeleteMarker();
  }
}
