package quarry.meta.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.transfer.ImportOptions;

/** Names files of keys, and says how to read them. */
final class InputOptions {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "manifest.json, *.csv or *.jsonl; the last two also as .gz.")
  List<Path> files;

  @Option(names = "--format", description = "csv, jsonl or inventory. Default: by the file's name.")
  private ImportOptions.@Nullable Format format;

  @Option(names = "--bucket", description = "For rows that name none.")
  private @Nullable String bucket;

  @Option(names = "--encoding", description = "Of files with no byte-order mark. Default: UTF-8.")
  private Charset encoding = UTF_8;

  @Option(names = "--time-zone", paramLabel = "ZONE", description = "For times that name none.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--default-class",
      paramLabel = "CLASS",
      description = "For rows that name no storage class.")
  private String defaultClass = "";

  @Option(
      names = "--without-etags",
      description = "Accept CSV rows that have no etag. You confirm that none is a line of totals.")
  private boolean withoutEtags;

  ImportOptions toOptions(boolean overwrite, boolean revive, long maxBadRows) {
    return new ImportOptions(format, bucket, encoding, timeZone, overwrite, revive, maxBadRows)
        .withMissingFields(withoutEtags, defaultClass);
  }
}
