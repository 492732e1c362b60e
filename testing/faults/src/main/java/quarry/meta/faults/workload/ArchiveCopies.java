package quarry.meta.faults.workload;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.archive.Archive;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Contents;
import quarry.meta.faults.history.Event;
import quarry.meta.storage.Disk;

/**
 * Copies the running archive as the manual says, and mostly harms a file of the copy. Then {@code
 * --verify} must name that file, and an export must be right or refused.
 */
final class ArchiveCopies implements Chore {
  private final Desk desk;
  private final Auditor auditor;
  private final long bucketsIndex;
  private int turns;

  /**
   * @param bucketsIndex one at which the buckets exist
   */
  ArchiveCopies(Desk desk, Auditor auditor, long bucketsIndex) {
    this.desk = desk;
    this.auditor = auditor;
    this.bucketsIndex = bucketsIndex;
  }

  /**
   * Whether {@code --verify} told the truth.
   *
   * @param harmed a file's name, or null if the archive is whole
   */
  static boolean isRightVerdict(Output verified, @Nullable String harmed) {
    return harmed == null
        ? Auditor.findsNoDamage(verified)
        : verified.code() == Output.FAILED
            && !Auditor.findsNoDamage(verified)
            && verified.text().contains(harmed);
  }

  @Override
  public void turn(boolean isLast) throws IOException {
    Path copy = copy();
    Archive archive = Archive.open(copy);
    Long index = desk.anyIndexIn(archive, bucketsIndex);
    if (index == null) {
      return;
    }
    String harmed = ++turns % 4 == 0 ? null : harm(copy, archive, index);
    String what = " of a copy with " + (harmed == null ? "no harm" : "harm to " + harmed);
    Output verified = Output.of(List.of("archive", copy.toString(), "--verify"));
    desk.require(isRightVerdict(verified, harmed), "archive --verify" + what, verified);

    long startUs = desk.recorder().nowUs();
    Path file = desk.clear("export").resolve("export.jsonl");
    Output exported =
        Output.of(List.of("export", file.toString(), "--archive=" + copy, "--index=" + index));
    boolean isRefused = harmed != null && exported.code() == Output.FAILED && Files.notExists(file);
    desk.require(exported.code() == 0 || isRefused, "export" + what, exported);
    if (exported.code() == 0) {
      Map<String, Contents> found = new TreeMap<>();
      Call call = desk.answered("copy", startUs, auditor.read(file, null, found));
      Event.Export.Asked asked = new Event.Export.Asked(true, index, null, null, false);
      desk.recorder().record(new Event.Export(call, asked, found, ""));
    }
  }

  private Path copy() throws IOException {
    Path copy = desk.clear("archive");
    Files.copy(desk.archive().resolve("manifest"), copy.resolve("manifest"));
    for (String part : List.of("bases", "changes")) {
      Path folder = Files.createDirectory(copy.resolve(part));
      for (Path file : Disk.list(desk.archive().resolve(part))) {
        try {
          if (!name(file).startsWith("next.")) {
            Files.copy(file, folder.resolve(name(file)));
          }
        } catch (NoSuchFileException _) {
          // The manifest does not name it, or else the copy will not verify.
        }
      }
    }
    return copy;
  }

  /** Harms the manifest, the base that an index needs, or changes. Returns the file's name. */
  private String harm(Path copy, Archive archive, long index) throws IOException {
    List<Path> changes = Disk.list(copy.resolve("changes"));
    Path file = Keyspace.any(changes, desk.random());
    // A file of changes may go on past what the manifest names, which is at least this much of it.
    long bytes = archive.changeBytes() + Files.size(file);
    for (Path each : changes) {
      bytes -= Files.size(each);
    }
    if (bytes <= 0 || desk.random().nextBoolean()) {
      long base = archive.baseFor(index).orElseThrow().index();
      file =
          copy.resolve(
              desk.random().nextInt(4) == 0
                  ? "manifest"
                  : String.format(Locale.ROOT, "bases/%020d.backup", base));
      bytes = Files.size(file);
    }
    harm(file, desk.random().nextLong(bytes));
    return name(file);
  }

  private void harm(Path file, long offset) throws IOException {
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      switch (desk.random().nextInt(4)) {
        case 0 -> Files.delete(file);
        case 1 -> open.setLength(offset);
        default -> {
          open.seek(offset);
          int old = open.read();
          open.seek(offset);
          open.write(old ^ (1 << desk.random().nextInt(Byte.SIZE)));
        }
      }
    }
  }

  private static String name(Path file) {
    return String.valueOf(file.getFileName());
  }
}
