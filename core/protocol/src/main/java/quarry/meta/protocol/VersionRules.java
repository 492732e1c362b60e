package quarry.meta.protocol;

import static quarry.meta.protocol.FieldRules.require;

import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.StatVersion;

/** The rules for requests that name versions. */
final class VersionRules {
  private VersionRules() {}

  static void id(long id) throws InvalidRequest {
    require(id >= 0, "A version id must be from 0 to 2^63 - 1");
  }

  static void stat(StatVersion stat) throws InvalidRequest {
    FieldRules.key("key", stat.getKey());
    id(stat.getVersionId());
  }

  static void list(ListVersions list) throws InvalidRequest {
    FieldRules.utf8("prefix", list.getPrefix(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("delimiter", list.getDelimiter(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("startAfter", list.getStartAfter(), Limits.LIST_TERM_BYTES);
    FieldRules.label("continuationToken", list.getContinuationToken(), Limits.TOKEN_BYTES);
    id(list.getAfterVersionId());
    require(
        !list.hasAfterVersionId() || !list.getStartAfter().isEmpty(),
        "A version to start after needs its key");
  }

  static void put(Put put) throws InvalidRequest {
    ObjectRecord record = put.getRecord();
    if (!put.getKeepVersion()) {
      notMarker(record);
      return;
    }
    id(record.getVersionId());
    id(record.getNullRank());
    require(
        (record.getVersionId() == VersionIds.NULL) != (record.getNullRank() == 0),
        "keepVersion needs either a version id or a null version's rank");
    require(
        !record.getDeleteMarker()
            || (record.getSize() == 0
                && record.getLocation().isEmpty()
                && !record.hasBody()
                && record.getUploadId() == 0
                && record.getPartListCount() == 0
                && record.getEtag().isEmpty()
                && StorageClasses.of(record).equals(StorageClasses.STANDARD)
                && record.getContentType().isEmpty()
                && record.getUserMetadataCount() == 0
                && record.getAttributes().isEmpty()),
        "A delete marker has only a key, an id and times");
  }

  static void notMarker(ObjectRecord record) throws InvalidRequest {
    require(!record.getDeleteMarker(), "The record is a delete marker; delete the key instead");
  }
}
