package quarry.meta.transfer;

import java.nio.file.Path;

/** Where a row begins. Lines count from 1. */
record Place(Path file, long line) implements Comparable<Place> {
  /** Returns a message about the row, in the form that editors can jump to. */
  String say(String cause) {
    return file + ":" + line + ": " + cause;
  }

  @Override
  public int compareTo(Place other) {
    return file.equals(other.file) ? Long.compare(line, other.line) : file.compareTo(other.file);
  }
}
