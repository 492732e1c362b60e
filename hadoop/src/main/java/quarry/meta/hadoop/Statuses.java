package quarry.meta.hadoop;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.s3a.AWSCredentialProviderList;
import org.apache.hadoop.fs.s3a.S3AFileStatus;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.s3a.Tristate;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;

/** Maps paths to keys, and records to the statuses that S3A would make of S3's replies. */
record Statuses(S3AFileSystem fs) {
  /** Hadoop 3.3 uses version 1 of the AWS SDK, which removes the quotes around etags. */
  static final boolean HAS_FIRST_SDK =
      Arrays.stream(AWSCredentialProviderList.class.getInterfaces())
          .anyMatch(type -> type.getName().startsWith("com.amazonaws."));

  /** The prefix of everything in the directory with this key. */
  static String prefixOf(String key) {
    return key.isEmpty() ? key : key + "/";
  }

  String bucket() {
    return fs.getBucket();
  }

  String keyOf(Path path) {
    return fs.pathToKey(path);
  }

  /** S3A parses and normalizes a path several times. Most keys have nothing to normalize. */
  private Path pathOf(String key) {
    String path = "/" + key;
    if (path.endsWith("/") || path.contains("//") || path.contains("/.")) {
      return fs.keyToQualifiedPath(key);
    }
    try {
      return new Path(
          new URI(fs.getUri().getScheme(), fs.getUri().getAuthority(), path, null, null));
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(e);
    }
  }

  ListQuery query(String prefix) {
    return ListQuery.of(bucket()).prefix(prefix);
  }

  S3AFileStatus file(ObjectInfo object) {
    return file(object, blockSize());
  }

  private S3AFileStatus file(ObjectInfo object, long blockSize) {
    // S3 gives times in whole seconds.
    return new S3AFileStatus(
        object.size(),
        object.modified().getEpochSecond() * 1000,
        pathOf(object.key()),
        blockSize,
        fs.getUsername(),
        etagOf(object),
        null);
  }

  /** S3A compares this with the etag of the data that it reads, unless it is null. */
  private static @Nullable String etagOf(ObjectInfo object) {
    if (object.etag().isEmpty()) {
      return null;
    }
    return HAS_FIRST_SDK ? object.etag() : '"' + object.etag() + '"';
  }

  S3AFileStatus directory(String key) {
    Tristate isEmpty = key.isEmpty() ? Tristate.UNKNOWN : Tristate.FALSE;
    return new S3AFileStatus(isEmpty, pathOf(key), fs.getUsername());
  }

  /** The page's entries with wanted keys. As in S3A, its objects come before its prefixes. */
  List<Entry> entries(ListPage page, Predicate<String> wanted) {
    long blockSize = blockSize();
    Fingerprint.Hasher hasher = new Fingerprint.Hasher();
    List<Entry> entries = new ArrayList<>();
    for (ObjectInfo object : page.objects()) {
      String key = object.key();
      if (wanted.test(key)) {
        S3AFileStatus status = key.endsWith("/") ? directory(key) : file(object, blockSize);
        entries.add(new Entry(key, status, hasher.hash(key, object.version())));
      }
    }
    for (String prefix : page.prefixes()) {
      if (wanted.test(prefix)) {
        entries.add(new Entry(prefix, directory(prefix), hasher.hash(prefix, 0)));
      }
    }
    return entries;
  }

  private long blockSize() {
    return fs.getDefaultBlockSize(fs.getWorkingDirectory());
  }
}
