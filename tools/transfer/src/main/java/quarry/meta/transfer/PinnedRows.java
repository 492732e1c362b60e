package quarry.meta.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import quarry.meta.backup.BackupSource;
import quarry.meta.backup.LiveCopies;
import quarry.meta.backup.PinnedSource;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.Snapshot;
import quarry.meta.client.VersionListPage;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Versioning;

/**
 * The parts and old versions of a copy that has no rows of them, since its credential is limited.
 * Versions can change, so they are listed anew under each pin. For one thread.
 */
final class PinnedRows implements LiveCopies.WhilePinned, Closeable {
  final PinnedParts parts;
  OldVersionSpool versions;
  private final Path folder;

  PinnedRows(Path folder) {
    this.folder = folder;
    this.parts = new PinnedParts(folder);
    this.versions = new OldVersionSpool(folder);
  }

  @Override
  public void read(BackupSource copy, PinnedSource pin) throws IOException {
    if (copy.isWhole()) {
      return;
    }
    parts.read(copy, pin);
    versions.close();
    versions = new OldVersionSpool(folder);
    for (BucketRecord bucket : copy.buckets()) {
      if (bucket.getConfig().getVersioning() != Versioning.UNVERSIONED) {
        readVersions(bucket.getName(), pin.snapshot());
      }
    }
  }

  private void readVersions(String bucket, Snapshot pin) throws IOException {
    for (VersionListPage page : pin.versions().listAll(ListQuery.of(bucket).fullRecords())) {
      for (ObjectVersion version : page.versions()) {
        if (!version.isLatest() || version.isDeleteMarker()) {
          ObjectRecord.Builder record = version.object().record().toBuilder();
          if (record.getPartCount() > 0) {
            record.addAllPartList(
                pin.uploads().partsOfVersion(bucket, version.key(), version.id()).getPartsList());
          }
          versions.add(BucketObjects.newBuilder().setBucket(bucket).addObjects(record).build());
        }
      }
    }
  }

  @Override
  public long progress() {
    return parts.progress();
  }

  @Override
  public void forget() {
    parts.forget();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(parts, versions);
  }
}
