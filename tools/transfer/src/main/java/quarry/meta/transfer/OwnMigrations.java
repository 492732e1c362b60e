package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import quarry.meta.client.Migrations;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.files.Presence;
import quarry.meta.files.WholeFile;
import quarry.meta.protocol.wire.DeleteTracking;

/**
 * The migrations that an import began for itself. A bucket frees no blob during one, so each must
 * end with the import, even if that fails. A file hands them to the next run if this one cannot end
 * them.
 */
final class OwnMigrations implements Closeable {
  /** Each call to a cluster that is away takes a whole timeout, and there may be many buckets. */
  private static final int MAX_UNANSWERED_IN_A_ROW = 3;

  private final Migrations migrations;
  private final Path file;

  /** Each bucket's line in the file. */
  private final Map<String, String> begun = new LinkedHashMap<>();

  /** Takes over the migrations of these buckets that an earlier run has left. */
  OwnMigrations(Migrations migrations, Path stateFile, Set<String> buckets) throws IOException {
    this.migrations = migrations;
    this.file =
        stateFile.resolveSibling(
            stateFile.getFileName().toString().replace(".json", ".migrations"));
    String left = Presence.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
    for (String line : left.lines().toList()) {
      String bucket = line.substring(line.lastIndexOf(' ') + 1);
      if (buckets.contains(bucket) && line.equals(lineOf(bucket))) {
        begun.put(bucket, line);
      }
    }
  }

  void begin(String bucket) {
    // A call that fails may have taken effect.
    begun.put(bucket, "");
    migrations.begin(bucket);
    begun.put(bucket, lineOf(bucket));
    try {
      WholeFile.ORDINARY.writeText(file, String.join("\n", begun.values()) + "\n");
    } catch (IOException _) {
      // A small import needs no writable folder, and has told the operator what to do if it stops.
    }
  }

  boolean include(String bucket) {
    return begun.containsKey(bucket);
  }

  /** Finishes them. */
  @Override
  public void close() throws IOException {
    finishEach(begun.keySet(), migrations::finish);
    if (Presence.exists(file)) {
      Files.delete(file);
    }
  }

  /** Goes on past a bucket that fails, and then throws the first failure. */
  static void finishEach(Collection<String> buckets, Consumer<String> finish) {
    QuarryException first = null;
    int unanswered = 0;
    for (String bucket : buckets) {
      try {
        finish.accept(bucket);
        unanswered = 0;
      } catch (QuarryException e) {
        first = first == null ? e : first;
        boolean isAway = e instanceof UnavailableException || e instanceof OutcomeUnknownException;
        unanswered = isAway ? unanswered + 1 : 0;
        if (unanswered == MAX_UNANSWERED_IN_A_ROW) {
          break;
        }
      }
    }
    if (first != null) {
      throw first;
    }
  }

  /** The version tells a migration from the bucket's later ones. */
  private String lineOf(String bucket) {
    DeleteTracking tracking = migrations.tombstones(bucket, List.of()).join().getTracking();
    return tracking.getState() + " " + tracking.getVersion() + " " + bucket;
  }
}
