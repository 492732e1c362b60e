package quarry.meta.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quarry.meta.files.Presence;
import quarry.meta.listenerstore.io.HeldFolder;

/**
 * A data folder and its subfolders, held open.
 *
 * <p>The invariant: a change through {@link #pathTo} reaches the folder that was held, whatever has
 * been mounted over it since. Thread-safe.
 */
final class HeldParts implements AutoCloseable {
  private final Path root;
  private final HeldFolder heldRoot;
  private final Map<Path, HeldFolder> parts = new ConcurrentHashMap<>();

  HeldParts(Path root) throws IOException {
    this.root = root;
    this.heldRoot = new HeldFolder(root);
  }

  /** Holds a subfolder until it is released, if it exists. */
  void hold(Path part) throws IOException {
    Path path = pathTo(part);
    if (!parts.containsKey(part) && Presence.isDirectory(path)) {
      parts.put(part, new HeldFolder(path));
    }
  }

  void release(Path part) {
    HeldFolder held = parts.remove(part);
    if (held != null) {
      held.close();
    }
  }

  /** Returns a path that no mount redirects, valid while its part is held. */
  Path pathTo(Path file) throws IOException {
    for (Map.Entry<Path, HeldFolder> part : parts.entrySet()) {
      if (file.startsWith(part.getKey()) && !file.equals(part.getKey())) {
        return part.getValue().path().resolve(part.getKey().relativize(file));
      }
    }
    return file.startsWith(root) ? heldRoot.path().resolve(root.relativize(file)) : file;
  }

  /** Throws unless each held subfolder is still at its path. */
  void requireInPlace() throws IOException {
    for (Map.Entry<Path, HeldFolder> part : parts.entrySet()) {
      if (!Files.isSameFile(part.getKey(), part.getValue().path())) {
        throw new IOException(
            part.getKey()
                + " is no longer the folder that this process opened: it was replaced, or a volume"
                + " was mounted or unmounted there");
      }
    }
  }

  @Override
  public void close() {
    parts.keySet().forEach(this::release);
    heldRoot.close();
  }
}
