package quarry.meta.hadoop;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.s3a.S3ListRequest;

/**
 * With {@code delta.enableFastS3AListFrom}, Delta lists a directory by a request of its own, which
 * lacks the delimiter and the prefix's last slash. VACUUM then takes the log's files for stray
 * data, and deletes them. S3A's own requests never have a key to start after.
 */
final class DeltaListing {
  private DeltaListing() {}

  /**
   * Turns Delta's request into a listing of the directory. Delta drops the earlier names itself.
   */
  static S3ListRequest corrected(S3ListRequest request, S3AFileSystem fs) throws IOException {
    if (request.isV1()) {
      return request;
    }
    // At a bucket's root, both the prefix and the key to start after may be empty.
    boolean isDeltas =
        field(request, "startAfter", "getStartAfter").isPresent()
            && field(request, "delimiter", "getDelimiter").isEmpty();
    String directory = field(request, "prefix", "getPrefix").orElse("");
    return isDeltas ? fs.createListObjectsRequest(Statuses.prefixOf(directory), "/") : request;
  }

  /** Uses reflection, since the request's class depends on which AWS SDK this Hadoop has. */
  private static Optional<String> field(
      S3ListRequest request, String getter, String firstSdksGetter) throws IOException {
    try {
      Object inner = S3ListRequest.class.getMethod("getV2").invoke(request);
      Object value =
          inner
              .getClass()
              .getMethod(Statuses.HAS_FIRST_SDK ? firstSdksGetter : getter)
              .invoke(inner);
      return Optional.ofNullable((String) value);
    } catch (ReflectiveOperationException e) {
      throw new IOException("The connector does not support this release of Hadoop", e);
    }
  }
}
