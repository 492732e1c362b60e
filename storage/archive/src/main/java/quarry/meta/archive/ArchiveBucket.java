package quarry.meta.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import quarry.meta.archive.wire.BaseFile;
import quarry.meta.archive.wire.ChangeFile;
import quarry.meta.archive.wire.Manifest;
import quarry.meta.remote.Location.Remote;
import quarry.meta.remote.RemoteBucket.Contents;

/**
 * The keys of an archive in a bucket. A file without a {@code name} was copied from a folder, and
 * is one object with the name that it had there.
 */
record ArchiveBucket(Remote root) implements ArchiveStore {
  Remote manifest() {
    return root.resolve("manifest");
  }

  Remote bases() {
    return root.resolve("bases/");
  }

  Remote changes() {
    return root.resolve("changes/");
  }

  @Override
  public Remote locationOf(BaseFile base) {
    String inFolder = ArchiveFolder.numbered(base.getAt().getIndex(), "backup");
    return bases().resolve(base.getName().isEmpty() ? inFolder : base.getName() + ".backup");
  }

  @Override
  public Remote locationOf(ChangeFile file) {
    String inFolder = ArchiveFolder.numbered(file.getStart().getIndex(), "changes");
    return changes().resolve(file.getName().isEmpty() ? inFolder : file.getName() + "/");
  }

  @Override
  public Blocks open(ChangeFile file) throws IOException {
    Remote location = locationOf(file);
    return location.isFolder() ? new ObjectBlocks(location) : new FileBlocks(location.read());
  }

  @Override
  public Manifest readManifest() throws IOException {
    return decode(fetchManifest());
  }

  Contents fetchManifest() throws IOException {
    try {
      return root.bucket().get(manifest().key());
    } catch (NoSuchFileException e) {
      throw new IOException(root + " is not an archive: it has no manifest", e);
    }
  }

  Manifest decode(Contents stored) throws IOException {
    return ManifestFormat.decode(
        stored.bytes().toByteArray(), manifest().toString(), /* isInBucket= */ true);
  }
}
