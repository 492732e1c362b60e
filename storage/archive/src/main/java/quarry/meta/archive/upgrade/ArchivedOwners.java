package quarry.meta.archive.upgrade;

import java.io.IOException;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.StoredRow;

/**
 * An archiver of release 0.3.0 that followed nodes of 0.4.0 kept the rows of owners and uploads,
 * but not the changes that bills go by.
 */
public final class ArchivedOwners {
  private ArchivedOwners() {}

  /** Throws if the page updates a bucket or an upload, and does not say so. */
  public static void requireChanges(ChangePage page) throws IOException {
    for (ChangeEntry entry : page.getEntriesList()) {
      for (StoredRow row : entry.getOtherRowsList()) {
        BucketRecord part = OtherRows.asBucket(row);
        if (part != null && part.hasConfig()) {
          require(entry, Change.Kind.BUCKET_UPDATED, "update of the bucket " + part.getName());
        } else if (OtherRows.isUploadRow(row)) {
          require(entry, Change.Kind.UPLOAD, "change of an upload");
        }
      }
    }
  }

  private static void require(ChangeEntry entry, Change.Kind kind, String what) throws IOException {
    if (entry.getChangesList().stream().noneMatch(change -> change.getKind() == kind)) {
      throw new IOException(
          "release 0.3.0 archived entry %d, and left out its %s".formatted(entry.getIndex(), what));
    }
  }
}
