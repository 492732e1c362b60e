package quarry.meta.storage.checkpoint;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import quarry.meta.consensus.wire.CheckpointFile;
import quarry.meta.consensus.wire.CheckpointManifest;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;

/**
 * A checkpoint being received. Files are named by size and checksum, so a download resumes from any
 * source that has the same bytes, with no record of progress to keep in step. One thread writes,
 * and another verifies each file as soon as it is complete, while its bytes are still in memory.
 */
final class Staging {
  /** Syncing as the bytes arrive keeps the log's syncs from queueing behind gigabytes. */
  private static final long SYNC_EVERY_BYTES = 8 << 20;

  private final Disk disk;
  private final Path folder;
  private final CheckpointManifest manifest;
  private final List<Path> files = new ArrayList<>();
  private final Manifests manifests;
  private final Set<Integer> verified = ConcurrentHashMap.newKeySet();
  private volatile boolean superseded;
  private long unsyncedBytes;

  Staging(Disk disk, Path folder, CheckpointManifest manifest, Manifests manifests) {
    this.manifests = manifests;
    this.disk = disk;
    this.folder = folder;
    this.manifest = manifest;
    Map<String, Integer> copies = new HashMap<>();
    for (CheckpointFile file : manifest.getFilesList()) {
      String contents = Long.toHexString(file.getChecksum()) + "-" + file.getSize();
      files.add(folder.resolve(contents + "-" + copies.merge(contents, 1, Integer::sum)));
    }
  }

  CheckpointManifest manifest() {
    return manifest;
  }

  /** In the manifest's order. */
  List<Path> files() {
    return List.copyOf(files);
  }

  /** Deletes what is of no use, and returns how many bytes of each file are held. */
  List<Long> resume() throws IOException {
    disk.createFolder(folder);
    Set<Path> wanted = Set.copyOf(files);
    for (Path file : Disk.list(folder)) {
      if (!wanted.contains(file)) {
        Disk.deleteTree(file);
      }
    }
    List<Long> held = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      try (FileChannel channel = FileChannel.open(files.get(i), CREATE, WRITE)) {
        held.add(channel.truncate(manifest.getFiles(i).getSize()).size());
      }
    }
    return held;
  }

  void write(int file, long offset, ByteString data) throws IOException {
    try (FileChannel channel = FileChannel.open(files.get(file), CREATE, WRITE)) {
      Disk.write(channel, data.asReadOnlyByteBuffer(), offset);
      unsyncedBytes += data.size();
      if (unsyncedBytes >= SYNC_EVERY_BYTES) {
        disk.sync(files.get(file), channel);
        unsyncedBytes = 0;
      }
    }
  }

  boolean isComplete(int file, long bytesHeld) {
    return bytesHeld == manifest.getFiles(file).getSize();
  }

  /** Another checkpoint is being staged, so these files may go at any moment. */
  void supersede() {
    superseded = true;
  }

  /** Returns whether a complete file is as described, and syncs it if so. */
  boolean verify(int file) throws IOException {
    if (superseded || verified.contains(file)) {
      return !superseded;
    }
    try {
      manifests.verify(files.get(file), manifest.getFiles(file));
      disk.syncFile(files.get(file));
    } catch (IOException e) {
      if (e instanceof DamagedDataException || superseded) {
        return false;
      }
      throw e;
    }
    verified.add(file);
    return true;
  }

  /** Deletes each file that does not match the manifest. Returns whether all did. */
  boolean verifyAll() throws IOException {
    boolean whole = true;
    for (int i = 0; i < files.size(); i++) {
      if (!verify(i)) {
        Files.deleteIfExists(files.get(i));
        whole = false;
      }
    }
    return whole;
  }

  /** Durably links the verified files, under their real names, into a new folder. */
  void linkInto(Path target) throws IOException {
    Disk.deleteTree(target);
    disk.createFolder(target);
    for (int i = 0; i < files.size(); i++) {
      Files.createLink(target.resolve(manifest.getFiles(i).getName()), files.get(i));
    }
    disk.syncFolder(target);
  }

  void delete() throws IOException {
    Disk.deleteTree(folder);
  }
}
