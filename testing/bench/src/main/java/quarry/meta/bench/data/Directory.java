package quarry.meta.bench.data;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One leaf directory of a dataset. It holds its loaded files, then, sorting after them, the task
 * files that runs create. Immutable.
 */
public final class Directory {
  /** The length of a loaded file's name. */
  static final int FILE_NAME_LENGTH = "part-00000-.parquet".length() + 16;

  /** What follows the prefix in the name of a task file. */
  public static final String TASK = "task-";

  private final Dataset dataset;
  private final int bucket;
  private final int position;

  Directory(Dataset dataset, int bucket, int position) {
    this.dataset = dataset;
    this.bucket = bucket;
    this.position = position;
  }

  /** Unique within the dataset, and below {@link Dataset#directories}. */
  public int id() {
    return dataset.firstDirectory(bucket) + position;
  }

  public String bucket() {
    return dataset.buckets().get(bucket);
  }

  public String prefix() {
    return appendPrefix(new Name()).toString();
  }

  /** Writes the prefix into an empty name. */
  public Name appendPrefix(Name out) {
    Layout layout = dataset.layout();
    layout.appendParent(out, bucket, position);
    layout.appendChild(out, position);
    layout.appendRest(out, Text.hash(id(), -1));
    return out;
  }

  /** The number of this directory's first loaded key. */
  public long firstKey() {
    return dataset.firstKey(bucket) + (long) position * dataset.layout().filesPerDirectory(bucket);
  }

  /** How many loaded files it holds. */
  public int files() {
    return (int) Math.min(dataset.layout().filesPerDirectory(bucket), keysFromHere());
  }

  /** How many loaded keys the bucket holds in this directory and after it. */
  public long keysFromHere() {
    return dataset.firstKey(bucket + 1) - firstKey();
  }

  /** The name of a loaded key, which must belong to this directory. */
  public String fileKey(long key) {
    return fileName(key).toString();
  }

  public Name fileName(long key) {
    return appendFile(appendPrefix(new Name()), key);
  }

  /** Appends what follows the prefix in the name of a loaded key. */
  public Name appendFile(Name prefix, long key) {
    return appendStem(prefix, key).append(".parquet");
  }

  /** A name beside a loaded key that no run ever writes. */
  public Name missingName(long key) {
    return appendStem(appendPrefix(new Name()), key).append(".pending");
  }

  private Name appendStem(Name prefix, long key) {
    return dataset.layout().appendStem(prefix, key, (int) (key - firstKey()));
  }

  /** The name of a task file. Serial numbers are never reused, so neither are names. */
  public String taskKey(long serial) {
    Name name = appendPrefix(new Name()).append(TASK).hex(serial, 16);
    dataset.layout().appendToTask(name, serial);
    return name.append(".orc").toString();
  }

  /** The serial number in the name of one of this directory's task files, or else -1. */
  public long taskSerial(String key, int prefixLength) {
    int from = prefixLength + TASK.length();
    try {
      long serial = HexFormat.fromHexDigitsToLong(key, from, from + 16);
      return key.equals(taskKey(serial)) ? serial : -1;
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      return -1;
    }
  }

  /** The next directory in the bucket. */
  public @Nullable Directory next() {
    return files() == keysFromHere() ? null : new Directory(dataset, bucket, position + 1);
  }

  /** The first directory that has the same parent. */
  public Directory firstSibling() {
    return new Directory(dataset, bucket, position - position % dataset.layout().siblings);
  }

  /** How many of the parent's subdirectories are this one or sort after it. */
  public int siblingsFromHere() {
    int siblings = dataset.layout().siblings;
    return Math.min(siblings - position % siblings, dataset.firstDirectory(bucket + 1) - id());
  }

  public String parentPrefix() {
    Name out = new Name();
    dataset.layout().appendParent(out, bucket, position);
    return out.toString();
  }

  /** How the sibling {@code offset} places after this one appears in a listing of the parent. */
  public String siblingPrefix(String parentPrefix, int offset) {
    Name out = new Name().append(parentPrefix);
    dataset.layout().appendChild(out, position + offset);
    return out.toString();
  }
}
