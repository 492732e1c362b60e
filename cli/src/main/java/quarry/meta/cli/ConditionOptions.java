package quarry.meta.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The conditions that the commands on one object share. */
final class ConditionOptions {
  @Option(names = "--if-match", paramLabel = "ETAG", description = "Only if the key has this etag.")
  @Nullable String ifMatch;

  @Option(
      names = "--if-version",
      paramLabel = "VERSION",
      description = "Only if the key has this version.")
  @Nullable Long ifVersion;

  @Option(names = "--if-exists", description = "Only if the key exists.")
  boolean ifExists;
}
