package quarry.meta.archive;

import java.io.IOException;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.StoredRow;

/** An archiver of release 0.3.0 keeps a bucket's new owner, but not the change that bills go by. */
public final class ArchivedOwners {
  private ArchivedOwners() {}

  /** Throws if the page updates a bucket and does not say so. */
  public static void requireChanges(ChangePage page) throws IOException {
    for (ChangeEntry entry : page.getEntriesList()) {
      for (StoredRow row : entry.getOtherRowsList()) {
        BucketRecord part = OtherRows.asBucket(row);
        if (part != null
            && part.hasConfig()
            && entry.getChangesList().stream()
                .noneMatch(change -> change.getKind() == Change.Kind.BUCKET_UPDATED)) {
          throw new IOException(
              "release 0.3.0 archived entry %d, and left out its update of the bucket %s"
                  .formatted(entry.getIndex(), part.getName()));
        }
      }
    }
  }
}
