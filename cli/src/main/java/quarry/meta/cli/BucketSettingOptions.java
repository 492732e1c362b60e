package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import quarry.meta.client.BucketUpdate;
import quarry.meta.launcher.SizeConverter;
import quarry.meta.protocol.Limits;

/** What a bucket can be given when it is made, and later. */
final class BucketSettingOptions {
  private static final String NONE = "none";

  @Option(names = "--owner", paramLabel = "NAME", description = "Who is billed. '' for nobody.")
  private @Nullable String owner;

  @Option(
      names = "--quota-bytes",
      paramLabel = "SIZE|none",
      description = "The most bytes that it may hold, such as 5000000 or 10TiB.")
  private @Nullable String quotaBytes;

  @Option(
      names = "--quota-objects",
      paramLabel = "N|none",
      description = "The most objects that it may hold.")
  private @Nullable String quotaObjects;

  @Option(
      names = "--setting",
      paramLabel = "NAME=FILE",
      description =
          "Store a file's bytes for Quarry, such as a policy. An empty file removes the name."
              + " Repeatable.")
  private Map<String, Path> settings = new LinkedHashMap<>();

  /** {@link BucketUpdate#countBlobs} says why it is off by default. */
  @Option(
      names = "--count-blobs",
      arity = "0..1",
      paramLabel = "true|false",
      description = "Have the change stream say when a blob is free. Only for an empty bucket.")
  private @Nullable Boolean countBlobs;

  @Option(
      names = "--versioning",
      paramLabel = "enabled|suspended",
      description =
          "Whether writes keep what they replace or delete. A bucket never goes back to having no"
              + " versions, and its collector must know of them.")
  private @Nullable String versioning;

  boolean isEmpty() {
    return owner == null
        && countBlobs == null
        && versioning == null
        && quotaBytes == null
        && quotaObjects == null
        && settings.isEmpty();
  }

  BucketUpdate toUpdate() throws IOException {
    BucketUpdate update = owner == null ? BucketUpdate.of() : BucketUpdate.of().owner(owner);
    update = countBlobs == null ? update : update.countBlobs(countBlobs);
    update =
        switch (versioning) {
          case null -> update;
          case "enabled" -> update.enableVersioning();
          case "suspended" -> update.suspendVersioning();
          default -> throw new IllegalArgumentException("--versioning takes enabled or suspended");
        };
    if (quotaBytes != null) {
      update =
          quotaBytes.equals(NONE) ? update.noQuotaBytes() : update.quotaBytes(size(quotaBytes));
    }
    if (quotaObjects != null) {
      update =
          quotaObjects.equals(NONE)
              ? update.noQuotaObjects()
              : update.quotaObjects(count(quotaObjects));
    }
    for (Map.Entry<String, Path> setting : settings.entrySet()) {
      update =
          update.setting(
              setting.getKey(),
              SmallFiles.read(
                  setting.getValue(),
                  Limits.BUCKET_SETTINGS_BYTES,
                  "a bucket's settings hold no more"));
    }
    return update;
  }

  private static long size(String text) {
    try {
      return text.matches("\\d+") ? Long.parseLong(text) : new SizeConverter().convert(text);
    } catch (NumberFormatException | TypeConversionException e) {
      throw new IllegalArgumentException("--quota-bytes takes a size such as 10TiB, or none", e);
    }
  }

  private static long count(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("--quota-objects takes a whole number, or none", e);
    }
  }
}
