package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import quarry.meta.files.FolderLock;
import quarry.meta.files.Presence;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.format.Identity;

/**
 * A locked data folder: its identity, and its parts, each of which is either whole or absent. A
 * damaged part is moved to {@code damaged/}. Files that are not ours are never touched.
 */
final class DataFolder implements AutoCloseable {
  static final String LOG = "log";
  static final String STATE = "state";
  static final String VOTER = "voter";
  static final String LOCK = "lock";
  static final String BALLAST = "quarry-meta.ballast";
  static final String IDENTITY = "identity";
  private static final String UNFINISHED = "quarry-meta.unfinished";
  private static final List<String> PARTS = List.of(VOTER, LOG, STATE, IDENTITY);

  private static final int OTHERS_RIGHTS = 0b111;

  /** Marks a folder that all users share, such as {@code /tmp}. */
  private static final int STICKY = 1 << 9;

  /** The identity's version keeps out a release that could misread any part of the folder. */
  static final StoredFile<Identity> FORMAT = formatAt(FormatLevel.NEWEST);

  /** Makes a part at a path. */
  interface Creator {
    void create(Path path) throws IOException;
  }

  private final Disk disk;
  private final Path root;
  private final Identity identity;
  private final FolderLock lock;
  private final HeldParts held;
  private volatile int requiredLevel = FormatLevel.FIRST;

  DataFolder(Disk disk, StorageOptions options) throws IOException {
    if (!Presence.isDirectory(options.folder())) {
      disk.createFolder(options.folder());
    }
    this.root = options.folder().toRealPath();
    this.identity =
        Identity.newBuilder()
            .setClusterId(options.clusterId())
            .setNodeId(options.nodeId())
            .setVoter(options.voter())
            .build();
    refuseForeignParts(root);
    this.lock =
        FolderLock.tryLock(root.resolve(LOCK))
            .orElseThrow(
                () ->
                    new UnusableFolderException(
                        root + " is in use by another quarry-meta process"));
    try {
      this.held = new HeldParts(root);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    this.disk = disk.guardedBy(lock, held);
    closeToOtherUsers(root);
  }

  /**
   * Where no node has ever run, a {@code log} or {@code state} is somebody else's, and must not be
   * taken for damage. This precedes the lock, whose file would make the folder look like ours.
   */
  private static void refuseForeignParts(Path root) throws IOException {
    // Other programs have locks too, but ours is always an empty file.
    Path lock = root.resolve(LOCK);
    if ((Presence.isRegularFile(lock) && Files.size(lock) == 0)
        || (Presence.isRegularFile(root.resolve(IDENTITY)) && identityIn(root).isPresent())) {
      return;
    }
    for (String part : namesThatWeReplace()) {
      if (Presence.exists(root.resolve(part))) {
        throw new UnusableFolderException(
            "%s holds '%s', but is not a quarry-meta data folder. Use a new or empty folder"
                .formatted(root, part));
      }
    }
  }

  /**
   * The umask decides the modes of the files, RocksDB's included, and those hold every tenant's
   * keys. The group's rights stay, since a pod reaches its volume through them. The lock's owner is
   * the node's user, who may have only the rights of others in a folder that it does not own.
   */
  private static void closeToOtherUsers(Path root) {
    try {
      int mode = (int) Files.getAttribute(root, "unix:mode");
      if ((mode & OTHERS_RIGHTS) != 0
          && (mode & STICKY) == 0
          && Files.getOwner(root).equals(Files.getOwner(root.resolve(LOCK)))) {
        Files.setAttribute(root, "unix:mode", mode & ~OTHERS_RIGHTS);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DataFolder.class)
          .info("Cannot close {} to other users: {}", root, e.toString());
    }
  }

  private static List<String> namesThatWeReplace() {
    return PARTS.stream()
        .flatMap(
            part -> Stream.of(part, part + ".new", part + ".tmp", DamagedParts.FOLDER + "/" + part))
        .toList();
  }

  static Optional<Identity> identityIn(Path folder) throws IOException {
    try {
      return Optional.of(FORMAT.read(folder.resolve(IDENTITY)));
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  /** Operations that fail once the path leads to another folder than the locked one. */
  Disk disk() {
    return disk;
  }

  Path path(String part) {
    return root.resolve(part);
  }

  /** Whether this very node has run on the folder before. Only reads. */
  boolean isOwn() throws IOException {
    return identityIn(root)
        .filter(found -> found.toBuilder().clearRequiredLevel().build().equals(identity))
        .isPresent();
  }

  /**
   * Whether it holds any part, other than those of a command that did not finish all its folders. A
   * node that starts on such a folder makes it final.
   */
  boolean holdsReplica() throws IOException {
    for (String part : PARTS) {
      if (Presence.exists(path(part))) {
        return !Presence.exists(path(UNFINISHED));
      }
    }
    return false;
  }

  /** Deletes every part. No node runs on the folder until it has an identity. */
  void beginCreating() throws IOException {
    Files.write(path(UNFINISHED), new byte[0]);
    disk.syncFolder(root);
    // The identity goes first, since with it the folder counts as finished.
    for (String part : PARTS.reversed()) {
      Disk.deleteTree(disk.held(path(part)));
      disk.syncFolder(root);
    }
  }

  void finishCreating() throws IOException {
    writeIdentity(FormatLevel.NEWEST);
    forgetCreating();
  }

  private boolean isUnfinished() throws IOException {
    return Presence.exists(path(UNFINISHED)) && !Presence.exists(path(IDENTITY));
  }

  void forgetCreating() throws IOException {
    if (Files.deleteIfExists(disk.held(path(UNFINISHED)))) {
      disk.syncFolder(root);
    }
  }

  int requiredLevel() {
    return requiredLevel;
  }

  /** Marks the folder as this node's, and closes it to every release below the level. */
  void writeIdentity(int level) throws IOException {
    Identity stored =
        level == FormatLevel.FIRST
            ? identity
            : identity.toBuilder().setRequiredLevel(level).build();
    formatAt(versionAt(level)).write(disk, path(IDENTITY), stored);
    requiredLevel = level;
  }

  /** The version that shuts out every release which would misread the files of this one. */
  private static int versionAt(int level) {
    return Math.max(level, FormatLevel.OLDEST_SERVED);
  }

  private static StoredFile<Identity> formatAt(int version) {
    return new StoredFile<>("QDIR", Identity.parser(), version);
  }

  /**
   * Refuses another node's folder, except that any listener may take over a listener's. One with no
   * readable identity is cleared and claimed.
   */
  void claim() throws IOException {
    if (isUnfinished()) {
      throw new UnusableFolderException(
          "the 'restore', 'load' or 'node --create' that began %s did not finish. Run it again"
              .formatted(root));
    }
    forgetCreating();
    try {
      Identity found = FORMAT.read(path(IDENTITY));
      boolean renamed = !found.getNodeId().equals(identity.getNodeId());
      if (!found.getClusterId().equals(identity.getClusterId())
          || found.getVoter() != identity.getVoter()
          || (renamed && found.getVoter())) {
        throw new UnusableFolderException(
            "%s belongs to %s, not to %s".formatted(root, describe(found), describe(identity)));
      }
      requiredLevel = FormatLevel.of(found.getRequiredLevel());
      if (renamed || requiredLevel < versionAt(requiredLevel)) {
        writeIdentity(requiredLevel);
      }
    } catch (DamagedDataException e) {
      for (String part : PARTS) {
        setAside(part, e);
      }
      writeIdentity(FormatLevel.FIRST);
    }
    held.hold(path(LOG));
    held.hold(path(STATE));
  }

  /** Builds a part under another name, then renames it, so that half of one is never seen. */
  void create(String part, Creator creator) throws IOException {
    Path unfinished = path(part + ".new");
    Disk.deleteTree(disk.held(unfinished));
    creator.create(unfinished);
    disk.rename(unfinished, path(part));
    held.hold(path(part));
  }

  void setAside(String part, DamagedDataException cause) throws IOException {
    if (!Presence.exists(path(part))) {
      return;
    }
    setAside(path(part), part, cause);
  }

  /** Moves a part, or a folder within one, to this name in {@code damaged/}. */
  void setAside(Path part, String name, DamagedDataException cause) throws IOException {
    // What looked damaged may have been a volume that was mounted meanwhile.
    disk.requireInPlace();
    held.release(part);
    DamagedParts.setAside(disk, part, path(DamagedParts.FOLDER).resolve(name), cause);
  }

  private static String describe(Identity identity) {
    return "%s %s of cluster %s"
        .formatted(
            identity.getVoter() ? "voter" : "listener",
            identity.getNodeId(),
            identity.getClusterId());
  }

  @Override
  public void close() throws IOException {
    held.close();
    lock.close();
  }
}
