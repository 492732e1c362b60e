package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.file.PathUtils;
import quarry.meta.files.Presence;
import quarry.meta.protocol.Texts;

/** Reads an S3 Inventory's manifest, and finds its data files in the downloaded folders. */
final class Inventory {
  /** A present time that is given in seconds is below this, and one in microseconds above that. */
  private static final long EARLIEST_MS = 100_000_000_000L;

  private static final long LATEST_MS = 1000 * EARLIEST_MS;

  private Inventory() {}

  /** Takes the user's time for the inventory, or 0. It may be earlier, if inventories lag. */
  static Source read(Path manifestFile, long givenAsOfMs) throws IOException {
    verify(manifestFile);
    JsonNode manifest;
    try {
      manifest = JsonRows.JSON.readTree(manifestFile.toFile());
    } catch (JsonProcessingException e) {
      throw invalid(manifestFile, "is not valid JSON: " + e.getOriginalMessage());
    }
    if (!manifest.path("files").isArray()) {
      throw invalid(manifestFile, "is not an inventory's manifest: it has no list of files");
    }
    String format = manifest.path("fileFormat").asText();
    if (!format.equalsIgnoreCase("CSV")) {
      throw invalid(
          manifestFile, "has the format " + Texts.quote(format) + "; only CSV can be read");
    }
    List<String> schema = List.of(manifest.path("fileSchema").asText().split(",", -1));
    if (!new CsvHeader(",", schema, 0, false).hasKeyAndSize()) {
      throw invalid(
          manifestFile,
          "has no Key and Size in its fileSchema; add Size to the inventory's fields");
    }
    long statedMs = timeOf(manifestFile, manifest);
    long asOfMs = LongStream.of(statedMs, givenAsOfMs).filter(time -> time != 0).min().orElse(0);
    Begun begun = new Begun(asOfMs, Math.max(asOfMs, statedMs));
    List<Input> inputs = new ArrayList<>();
    for (JsonNode entry : manifest.path("files")) {
      Path data = locate(manifestFile, entry.path("key").asText());
      inputs.add(
          new Input(
              data,
              ImportOptions.Format.INVENTORY,
              UTF_8,
              schema,
              entry.path("MD5checksum").asText(""),
              begun));
    }
    return new Source(manifestFile, true, manifest.path("sourceBucket").textValue(), begun, inputs);
  }

  private static long timeOf(Path manifestFile, JsonNode manifest) {
    if (!manifest.hasNonNull("creationTimestamp")) {
      return 0;
    }
    JsonNode time = manifest.get("creationTimestamp");
    if (time.asLong() < EARLIEST_MS || time.asLong() > LATEST_MS) {
      throw invalid(
          manifestFile,
          "has the creationTimestamp %s, which is not in milliseconds since 1970"
              .formatted(Texts.quote(time.asText())));
    }
    return time.asLong();
  }

  /** S3 writes the manifest's MD5 beside it. A manifest that lost a file would lose its keys. */
  private static void verify(Path manifestFile) throws IOException {
    Path checksumFile =
        manifestFile.resolveSibling(PathUtils.getBaseName(manifestFile) + ".checksum");
    if (Presence.exists(checksumFile)
        && !DigestUtils.md5Hex(Files.readAllBytes(manifestFile))
            .equalsIgnoreCase(Files.readString(checksumFile, ISO_8859_1).strip())) {
      throw invalid(
          manifestFile,
          "does not match %s. Download both again, or if you edited the manifest, delete its checksum"
              .formatted(checksumFile.getFileName()));
    }
  }

  /**
   * The key is relative to a bucket, of which any part may have been downloaded. So each ending of
   * the key, longest first, is tried from the manifest's folder and the folders above it.
   */
  private static Path locate(Path manifestFile, String key) throws IOException {
    List<String> parts = List.of(key.split("/", -1));
    if (parts.contains("..") || key.indexOf('\0') >= 0) {
      throw invalid(manifestFile, "names a file outside the inventory: " + Texts.quote(key));
    }
    Path home = manifestFile.toAbsolutePath().normalize().getParent();
    for (int first = 0; first < parts.size(); first++) {
      String[] ending = parts.subList(first, parts.size()).toArray(String[]::new);
      for (Path folder = home; folder != null; folder = folder.getParent()) {
        Path candidate = Path.of(folder.toString(), ending);
        // Folders above the inventory may be closed to this user.
        if (Files.isReadable(candidate) && Presence.isRegularFile(candidate)) {
          return candidate;
        }
      }
    }
    throw invalid(
        manifestFile, "names " + Texts.quote(key) + ", which is not beside it or in ../data");
  }

  private static IllegalArgumentException invalid(Path manifestFile, String problem) {
    return new IllegalArgumentException(manifestFile + " " + problem);
  }
}
