package quarry.meta.storage.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;

/** A segment's file. Segments are numbered consecutively from 1, whatever entries they hold. */
record SegmentFile(Path path, long sequence) {
  private static final Pattern NAME = Pattern.compile("[0-9]{10}\\.log");

  static SegmentFile in(Path folder, long sequence) {
    return new SegmentFile(
        folder.resolve(String.format(Locale.ROOT, "%010d.log", sequence)), sequence);
  }

  /** Returns a folder's segments, oldest first. */
  static List<SegmentFile> list(Path folder) throws IOException {
    List<SegmentFile> files = new ArrayList<>();
    for (Path path : Disk.list(folder)) {
      String name = path.getFileName().toString();
      if (NAME.matcher(name).matches()) {
        files.add(new SegmentFile(path, Long.parseLong(name.substring(0, name.indexOf('.')))));
      }
    }
    return files;
  }

  /** One number that rises with every byte written to a log, across truncations too. */
  static long counter(long sequence, int offset) {
    return sequence << Integer.SIZE | offset;
  }

  static long sequenceOf(long counter) {
    return counter >>> Integer.SIZE;
  }

  /** Reads and checks the entries between two offsets, which have been written. */
  List<Entry> read(int from, int to) throws IOException {
    SegmentFormat format =
        SegmentFormat.fromHeader(Disk.read(path, 0, SegmentFormat.HEADER_BYTES), sequence, path);
    ByteBuffer bytes = Disk.read(path, from, to - from);
    List<Entry> entries = new ArrayList<>();
    for (int at = 0; at < bytes.limit(); ) {
      SegmentFormat.Frame frame = format.get(bytes, at, from + at);
      if (frame == null) {
        throw damagedAt(from + at);
      }
      entries.add(frame.parse(Entry.parser(), path));
      at += frame.bytes();
    }
    return entries;
  }

  DamagedDataException damagedAt(int offset) {
    return new DamagedDataException(path + " is damaged at byte " + offset);
  }
}
