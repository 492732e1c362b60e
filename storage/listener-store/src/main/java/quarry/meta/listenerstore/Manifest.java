package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.run.FileChecksum;
import quarry.meta.listenerstore.run.Level;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreFailures;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.MalformedException;

/**
 * Names the runs that make up a store. The rows that say where the replica stands are among them,
 * so replacing this one file moves everything from one index to the next.
 *
 * <pre>
 * "QRUN", version (1), whether it is complete (1), then for each level a count and its runs'
 * summaries; the {@link FileChecksum} of all that (8)
 * </pre>
 *
 * @param levels the lowest ones, down to the base. Release 0.5.0 reads only {@link #FEW_LEVELS}, so
 *     a store that uses no more is written as it would write it
 * @param complete false only for a range that is still being written
 */
public record Manifest(List<List<RunSummary>> levels, boolean complete, int version) {
  public static final String NAME = "MANIFEST";

  private static final String TEMPORARY = ".tmp";
  private static final byte[] MAGIC = "QRUN".getBytes(UTF_8);

  /** Of releases 0.2.0 and 0.3.0. It differs only in that all of its runs are old. */
  static final int OLD_VERSION = 1;

  /** Covers the runs' layout too. */
  private static final int VERSION = 2;

  /** Differs only in that it has all of {@link RunSet#LEVELS}. */
  private static final int DEEP_VERSION = 3;

  static final int FEW_LEVELS = 3;

  /** More than any run has, and few enough that its table can be allocated. */
  private static final int MAX_PAGES = 1 << 20;

  static Manifest of(List<Level> levels) {
    int extra = RunSet.LEVELS - FEW_LEVELS;
    boolean isDeep = levels.stream().limit(extra).anyMatch(level -> !level.runs().isEmpty());
    return new Manifest(
        levels.stream()
            .skip(isDeep ? 0 : extra)
            .map(level -> level.runs().stream().map(Run::summary).toList())
            .toList(),
        true,
        isDeep ? DEEP_VERSION : VERSION);
  }

  static Manifest ofBase(List<RunSummary> base, boolean complete) {
    return new Manifest(List.of(List.of(), List.of(), List.copyOf(base)), complete, VERSION);
  }

  static Manifest read(Folder folder, String name) throws IOException {
    return decode(folder.read(name), folder, name);
  }

  /** Also reads past one flipped bit, for a store that may be the last copy. Changes no file. */
  static Manifest readMended(Folder folder) throws IOException {
    byte[] bytes = folder.read(NAME).clone();
    boolean isSound = isSound(bytes);
    for (int bit = 0; !isSound && bit / Byte.SIZE < bytes.length; bit++) {
      byte found = bytes[bit / Byte.SIZE];
      bytes[bit / Byte.SIZE] = (byte) (found ^ (1 << (bit % Byte.SIZE)));
      isSound = isSound(bytes);
      if (!isSound) {
        bytes[bit / Byte.SIZE] = found;
      }
    }
    return decode(bytes, folder, NAME);
  }

  private static boolean isSound(byte[] bytes) {
    int length = bytes.length - Long.BYTES;
    return length >= MAGIC.length
        && Keys.startsWith(bytes, length, MAGIC, MAGIC.length)
        && ByteBuffer.wrap(bytes).getLong(length) == checksum(bytes, length);
  }

  private static Manifest decode(byte[] bytes, Folder folder, String name) {
    int length = bytes.length - Long.BYTES;
    if (!isSound(bytes)) {
      throw StoreFailures.damaged(name + " in " + folder + " fails its checksum");
    }
    try {
      ByteReader in = new ByteReader(bytes, length);
      in.skip(MAGIC.length);
      int version = in.expectFormat("the listener's store", OLD_VERSION, VERSION, DEEP_VERSION);
      int levels = version == DEEP_VERSION ? RunSet.LEVELS : FEW_LEVELS;
      boolean complete = in.u8() != 0;
      return new Manifest(
          Stream.generate(() -> readLevel(in, version)).limit(levels).toList(), complete, version);
    } catch (MalformedException e) {
      throw StoreFailures.malformed(e);
    }
  }

  /** Returns all of {@link RunSet#LEVELS}, with the empty ones that it leaves out. */
  List<List<RunSummary>> allLevels() {
    Stream<List<RunSummary>> empty = Stream.generate(List::of);
    return Stream.concat(empty.limit(RunSet.LEVELS - levels.size()), levels.stream()).toList();
  }

  public Stream<RunSummary> runs() {
    return levels.stream().flatMap(List::stream);
  }

  /** Returns a manifest in which some runs have given their places to their successors. */
  public Manifest replace(Map<RunSummary, List<RunSummary>> successors) {
    Function<RunSummary, Stream<RunSummary>> inPlaceOf =
        run -> successors.getOrDefault(run, List.of(run)).stream();
    return new Manifest(
        levels.stream().map(level -> level.stream().flatMap(inPlaceOf).toList()).toList(),
        complete,
        Math.max(version, VERSION));
  }

  /** Returns every file of the store that it describes, itself last. */
  List<FileInfo> files() {
    byte[] bytes = encode();
    FileInfo own = new FileInfo(NAME, bytes.length, checksum(bytes, bytes.length));
    return Stream.concat(runs().map(FileInfo::of), Stream.of(own)).toList();
  }

  /** Durably replaces a file with this. The runs' contents must be durable already. */
  public void write(Folder folder, String name) throws IOException {
    folder.write(name + TEMPORARY, encode());
    // No crash may keep the new manifest and lose the name of one of its runs.
    folder.sync();
    folder.rename(name + TEMPORARY, name);
    folder.sync();
  }

  /** Deletes what a crash has left in a folder that has this manifest. */
  void deleteOthers(Folder folder) throws IOException {
    // The process may have died between the manifest's rename and its sync.
    folder.sync();
    Set<String> kept = files().stream().map(FileInfo::name).collect(Collectors.toSet());
    for (String name : folder.list()) {
      boolean isOurs = name.endsWith(RunSummary.SUFFIX) || name.endsWith(TEMPORARY);
      if (!kept.contains(name) && (isOurs || name.startsWith(RangeWriter.PROGRESS))) {
        folder.delete(name);
      }
    }
  }

  private byte[] encode() {
    ByteWriter out = new ByteWriter(256).raw(MAGIC).u8(version).u8(complete ? 1 : 0);
    for (List<RunSummary> level : levels) {
      out.varint(level.size());
      for (RunSummary run : level) {
        out.fixed64(run.id()).fixed64(run.checksum());
        out.u8(version == OLD_VERSION ? run.flags() & ~RunSummary.OLD : run.flags());
        out.varint(run.indexAt()).varint(run.filterAt()).varint(run.hashAt());
        out.varint(run.rootAt()).varint(run.pages());
        out.varint(run.deletes()).varint(Integer.toUnsignedLong(run.weight()));
      }
    }
    byte[] body = out.toArray();
    ByteBuffer whole = ByteBuffer.allocate(body.length + Long.BYTES);
    return whole.put(body).putLong(checksum(body, body.length)).array();
  }

  private static List<RunSummary> readLevel(ByteReader in, int version) {
    return Stream.generate(() -> readRun(in, version)).limit(in.count()).toList();
  }

  private static RunSummary readRun(ByteReader in, int version) {
    RunSummary run =
        new RunSummary(
            in.fixed64(),
            in.fixed64(),
            in.u8() | (version == OLD_VERSION ? RunSummary.OLD : 0),
            (int) in.varint(),
            (int) in.varint(),
            (int) in.varint(),
            (int) in.varint(),
            (int) in.varint(),
            (int) in.varint(),
            (int) in.varint());
    if (run.indexAt() < 1
        || run.filterAt() <= run.indexAt()
        || run.hashAt() < run.filterAt()
        || run.rootAt() < run.hashAt()
        || run.pages() <= run.rootAt()
        || run.pages() > MAX_PAGES) {
      throw new MalformedException("the parts of " + run.name() + " are out of order");
    }
    return run;
  }

  private static long checksum(byte[] bytes, int length) {
    return new FileChecksum().update(bytes, length).value();
  }
}
