package quarry.meta.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.QuarryException;
import quarry.meta.files.Presence;
import quarry.meta.files.WholeFile;
import quarry.meta.security.Holder;
import quarry.meta.security.Role;

/**
 * The note that a cluster was founded, kept on the operator's machine. It is written before any
 * voter is told, or when an admin's command first finds the cluster serving. It is all that tells a
 * new cluster from one that has lost every disk.
 *
 * @param tickets what the empty voters offered. While a voter still offers one of these, the first
 *     election has not been held, so a founding that was cut short may go on
 */
record FoundingRecord(int version, String time, Set<Long> tickets) {
  static final int VERSION = 1;

  private static final Logger LOG = LoggerFactory.getLogger(FoundingRecord.class);
  private static final JsonMapper JSON = new JsonMapper();

  static Path fileIn(Path folder, String clusterId) {
    return folder.resolve(clusterId.replaceAll("[^\\w.-]", "_") + ".founded");
  }

  /** It serves every credential that this user has, including read-only ones. */
  static Path usersFolder() {
    return home().resolve(".local/state/quarry-meta");
  }

  /**
   * A service's or a container's user may have no home, or be denied it, and so keeps no records
   * there. Any other failure is thrown.
   */
  static boolean userHasHome() throws IOException {
    try {
      return Presence.isDirectory(home().resolve("."));
    } catch (AccessDeniedException closed) {
      return false;
    }
  }

  private static Path home() {
    return Path.of(System.getProperty("user.home"));
  }

  /**
   * Records, in an admin's credential folder and the user's own, a cluster that {@code bootstrap}
   * did not found from there. It asks the seeds only while a record is missing. The command has
   * done its work by then, so a failure is left to the next.
   */
  static void noteIfServing(Path credentials, ClusterAdmin admin, List<String> seeds) {
    try {
      Holder holder = Holder.of(new CredentialFolder(credentials).certificate());
      Path usersFile = fileIn(usersFolder(), holder.clusterId());
      Path file =
          Files.isWritable(credentials) ? fileIn(credentials, holder.clusterId()) : usersFile;
      if (holder.role() == Role.ADMIN
          && Files.notExists(file)
          && seeds.stream().anyMatch(seed -> holdsData(admin, seed))) {
        var founding = new FoundingRecord(VERSION, "some time before " + Instant.now(), Set.of());
        founding.writeIfPossible(usersFile);
        founding.write(file);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("Cannot record the founding in {}", credentials, e);
    }
  }

  private static boolean holdsData(ClusterAdmin admin, String seed) {
    try {
      return !admin.status(seed).getHistoryId().isEmpty();
    } catch (QuarryException unanswered) {
      return false;
    }
  }

  /** Returns null only if there is certainly no such file. */
  static @Nullable FoundingRecord read(Path file) throws IOException {
    try {
      return JSON.readValue(Files.readAllBytes(file), FoundingRecord.class);
    } catch (NoSuchFileException none) {
      return null;
    } catch (JsonProcessingException e) {
      throw new IOException(file + " shows an earlier founding, but is damaged", e);
    }
  }

  /** For a spare copy. */
  void writeIfPossible(Path file) {
    try {
      write(file);
    } catch (IOException e) {
      LOG.debug("Cannot record the founding in {}", file, e);
    }
  }

  void write(Path file) throws IOException {
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      WholeFile.ORDINARY.writeText(file, JSON.writeValueAsString(this) + "\n");
    } catch (IOException e) {
      throw new IOException(
          "cannot record the founding in %s, so nothing was done. Give --record a lasting folder (%s)"
              .formatted(file, e),
          e);
    }
  }
}
