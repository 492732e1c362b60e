package quarry.meta.protocol;

import static quarry.meta.protocol.FieldRules.known;
import static quarry.meta.protocol.FieldRules.require;

import java.util.List;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.BeginUpload;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PutPart;

/** The rules for multipart uploads. */
final class UploadRules {
  private UploadRules() {}

  static void begin(BeginUpload begin) throws InvalidRequest {
    ObjectRecord record = known(begin).getRecord();
    FieldRules.record(record);
    VersionRules.notMarker(record);
    require(
        record.getLocation().isEmpty() && !record.hasBody() && record.getPartListCount() == 0,
        "An upload gets its data from its parts, and begins with none");
    if (begin.getKeepModified()) {
      FieldRules.time("The upload's time", record.getModifiedMs());
    }
  }

  static void putPart(PutPart put) throws InvalidRequest {
    FieldRules.key("key", known(put).getKey());
    if (put.hasBirth()) {
      WriteRules.birth(put.getBirth(), !put.getPart().getLocation().isEmpty());
    }
    part(put.getPart());
  }

  static void complete(CompleteUpload complete) throws InvalidRequest {
    ascending(known(complete).getPartsList());
    WriteRules.put(Writes.asPut(complete));
    require(complete.getPartsCount() > 0, "An object needs at least one part");
  }

  static void abort(AbortUpload abort) throws InvalidRequest {
    FieldRules.key("key", known(abort).getKey());
  }

  /** Checks what a record says of its parts. */
  static void record(ObjectRecord record) throws InvalidRequest {
    ascending(record.getPartListList());
    require(
        record.getLocation().isEmpty() && !record.hasBody(),
        "An object that is made of parts has no location or body of its own");
    long left = record.getSize();
    for (int i = 0; i < record.getPartListCount() && left >= 0; i++) {
      left -= record.getPartList(i).getSize();
    }
    require(record.getPartListCount() == 0 || left == 0, "size is not the sum of the parts' sizes");
  }

  static void list(ListUploads list) throws InvalidRequest {
    FieldRules.utf8("prefix", list.getPrefix(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("startAfter", list.getStartAfter(), Limits.LIST_TERM_BYTES);
    FieldRules.label("continuationToken", list.getContinuationToken(), Limits.TOKEN_BYTES);
  }

  static void list(ListParts list) throws InvalidRequest {
    FieldRules.key("key", list.getKey());
    VersionRules.id(list.getVersionId());
    require(!list.hasVersionId() || list.getUploadId() == 0, "An open upload has no versionId");
    require(list.getAfterNumber() >= 0, "The part number to start after is too large");
    require(
        list.getFromByte() >= 0 && list.getFromByte() <= list.getToByte(),
        "A range of bytes needs an end, from its start to 2^63 - 1");
  }

  private static void ascending(List<Part> parts) throws InvalidRequest {
    int last = 0;
    for (Part part : parts) {
      part(part);
      require(part.getNumber() > last, "The parts must be in ascending order of their numbers");
      last = part.getNumber();
    }
  }

  private static void part(Part part) throws InvalidRequest {
    require(
        known(part).getNumber() >= 1 && part.getNumber() <= Limits.PARTS,
        "A part's number must be from 1 to " + Limits.PARTS);
    require(part.getSize() >= 0, "size must be from 0 to 2^63 - 1");
    FieldRules.label("etag", part.getEtag(), Limits.ETAG_BYTES);
    FieldRules.length("location", part.getLocation().size(), Limits.LOCATION_BYTES);
  }
}
