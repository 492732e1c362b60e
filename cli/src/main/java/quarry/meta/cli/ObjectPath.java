package quarry.meta.cli;

import quarry.meta.protocol.Texts;

/**
 * {@code BUCKET/KEY} as typed, with or without {@code s3://}. Everything behind the first slash is
 * the key, exactly.
 */
record ObjectPath(String bucket, String key) {
  private static final String SCHEME = "s3://";

  /** Reads {@code BUCKET} or {@code BUCKET/PREFIX}. */
  static ObjectPath prefix(String text) {
    String path = text.startsWith(SCHEME) ? text.substring(SCHEME.length()) : text;
    int slash = path.indexOf('/');
    return slash < 0
        ? new ObjectPath(path, "")
        : new ObjectPath(path.substring(0, slash), path.substring(slash + 1));
  }

  static ObjectPath object(String text) {
    ObjectPath path = prefix(text);
    if (path.key.isEmpty()) {
      throw new IllegalArgumentException(Texts.quote(text) + " names no key; write BUCKET/KEY");
    }
    return path;
  }

  /** Reads {@code BUCKET} or {@code BUCKET/FOLDER}, adding a slash so that a does not match ab/. */
  static ObjectPath folder(String text) {
    ObjectPath path = prefix(text);
    return path.key.isEmpty() || path.key.endsWith("/")
        ? path
        : new ObjectPath(path.bucket, path.key + "/");
  }

  static String bucket(String text) {
    ObjectPath path = prefix(text);
    if (!path.key.isEmpty()) {
      throw new IllegalArgumentException(Texts.quote(text) + " is more than a bucket's name");
    }
    return path.bucket;
  }

  /** Safe for a terminal. */
  @Override
  public String toString() {
    return Texts.escape(bucket + "/" + key);
  }

  /** Taken literally, each move or copy "into a folder" would overwrite the one before. */
  void requireWholeKeyFor(ObjectPath source) {
    if (key.endsWith("/") && !source.key.endsWith("/")) {
      throw new IllegalArgumentException(this + " ends in a slash; give the whole new key");
    }
  }
}
