package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * How files are read and loaded.
 *
 * @param format of every file; null to go by each one's name
 * @param bucket for rows that name none
 * @param encoding of files without a byte-order mark
 * @param timeZone for times that name none; without it, such a time is a bad row
 * @param overwrite whether a row replaces or removes whatever was stored before the migration
 * @param revive whether the files count as true at {@code asOf}, whatever they say themselves
 * @param maxBadRows the import stops once it has met more than this many
 * @param asOf when the files were begun, for those that do not say
 * @param reclassify whether a row changes an object's class, though it is not provably newer
 * @param withoutEtags whether a CSV row that has no etag is an object
 * @param defaultClass for rows that name no storage class, or empty
 */
public record ImportOptions(
    @Nullable Format format,
    @Nullable String bucket,
    Charset encoding,
    @Nullable ZoneId timeZone,
    boolean overwrite,
    boolean revive,
    long maxBadRows,
    @Nullable Instant asOf,
    boolean reclassify,
    boolean withoutEtags,
    String defaultClass) {
  /** Past this many, the file is more likely misread than flawed. */
  public static final long DEFAULT_MAX_BAD_ROWS = 1000;

  public static final ImportOptions DEFAULTS =
      new ImportOptions(null, null, UTF_8, null, false, false, DEFAULT_MAX_BAD_ROWS);

  /** For files of whose age the user says nothing. */
  public ImportOptions(
      @Nullable Format format,
      @Nullable String bucket,
      Charset encoding,
      @Nullable ZoneId timeZone,
      boolean overwrite,
      boolean revive,
      long maxBadRows) {
    this(format, bucket, encoding, timeZone, overwrite, revive, maxBadRows, null, false, false, "");
  }

  /** Adds what the user says of the files' age. */
  public ImportOptions withAge(@Nullable Instant asOf, boolean reclassify) {
    return new ImportOptions(
        format,
        bucket,
        encoding,
        timeZone,
        overwrite,
        revive,
        maxBadRows,
        asOf,
        reclassify,
        withoutEtags,
        defaultClass);
  }

  /** Adds what the user says of fields that rows lack. */
  public ImportOptions withMissingFields(boolean withoutEtags, String defaultClass) {
    return new ImportOptions(
        format,
        bucket,
        encoding,
        timeZone,
        overwrite,
        revive,
        maxBadRows,
        asOf,
        reclassify,
        withoutEtags,
        defaultClass);
  }

  /** Is 0 if the time is not given. */
  long asOfMs() {
    return asOf == null ? 0 : asOf.toEpochMilli();
  }

  /** Stops an import that has met this many bad rows, if that is too many. */
  void requireTolerable(long badRows) {
    if (badRows > maxBadRows) {
      throw new IllegalArgumentException(
          "Stopped at bad row number " + badRows + ". Correct the file, or raise --max-bad-rows");
    }
  }

  /** A kind of input. */
  public enum Format {
    CSV,
    JSONL,
    /** An S3 Inventory's manifest.json. */
    INVENTORY
  }
}
