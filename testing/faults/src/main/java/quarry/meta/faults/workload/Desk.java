package quarry.meta.faults.workload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.archive.Gap;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.storage.Disk;

/**
 * What one operator works with. For one thread.
 *
 * @param buckets those whose changes the history has
 * @param folder for all operators' files
 */
record Desk(
    Target target, List<String> buckets, Recorder recorder, Path folder, SplittableRandom random) {

  /** Empties a subfolder, or makes it. */
  Path clear(String name) throws IOException {
    Disk.deleteTree(folder.resolve(name));
    return Files.createDirectories(folder.resolve(name));
  }

  String seeds() {
    return "--seeds=" + String.join(",", target.seeds());
  }

  Path archive() {
    return requireNonNull(target.archive());
  }

  String database() {
    return requireNonNull(target.ledgerview());
  }

  /** An index from {@code least} on that an archive says it can give, or null if it found none. */
  @Nullable Long anyIndexIn(Archive archive, long least) {
    if (archive.bases().isEmpty()) {
      return null;
    }
    long base = Keyspace.any(archive.bases(), random).index();
    long reach = archive.gapAfter(base).map(Gap::from).orElse(archive.end()).index();
    long first = Math.max(base, least);
    return first > reach ? null : random.nextLong(first, reach + 1);
  }

  /** A call that ends now, and was answered. */
  Call answered(String client, long startUs, long index) {
    return new Call(client, "", startUs, recorder.nowUs(), ErrorCode.OK, index);
  }

  /** Records whether a command ended in a way that the manual allows, and returns that. */
  boolean require(boolean isAllowed, String what, Output output) {
    String problem = isAllowed ? "" : "it exited with " + output.code() + ": " + output.text();
    recorder.record(new Event.Audit(what, problem));
    return isAllowed;
  }
}
