package quarry.meta.transfer;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a CSV column or JSON field can mean, and the names under which people write it. */
enum ImportColumn {
  BUCKET("bucket", "bucketname"),
  KEY("key", "objectkey"),
  SIZE("size", "sizebytes", "contentlength"),
  ETAG("etag"),
  STORAGE_CLASS("storageclass"),
  MODIFIED("modified", "lastmodified", "lastmodifieddate", "lastmodifiedtime"),
  MODIFIED_UTC("modifiedutc", "lastmodifiedutc", "lastmodifieddateutc", "lastmodifiedtimeutc"),
  MODIFIED_MS("modifiedms"),
  PLACED_MS("placedms"),
  CREATED_MS("createdms"),
  BUCKET_CONFIG("bucketconfig"),
  LOCATION("location"),
  CONTENT_TYPE("contenttype"),
  USER_METADATA("usermetadata"),
  /** Not plain "attributes", which a file from elsewhere may well have with another meaning. */
  ATTRIBUTES("attributesbase64"),
  PART_COUNT("partcount"),
  /** Read only beside a count, since a file from elsewhere may have this with another meaning. */
  PARTS("parts"),
  BODY("body"),
  /** Read only from an export, since other stores' ids have other forms. */
  VERSION_ID("versionid"),
  NULL_RANK("nullrank"),
  IS_LATEST("islatest"),
  IS_DELETE_MARKER("isdeletemarker");

  static final int COUNT = values().length;

  private static final Map<String, ImportColumn> BY_NAME = new HashMap<>();

  static {
    for (ImportColumn column : values()) {
      Arrays.stream(column.names.split(" ")).forEach(name -> BY_NAME.put(name, column));
    }
  }

  private final String names;

  ImportColumn(String... names) {
    this.names = String.join(" ", names);
  }

  /** Ignores case, spaces and punctuation: "Storage class" and "storage_class" are the same. */
  static @Nullable ImportColumn named(String name) {
    return BY_NAME.get(name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", ""));
  }
}
