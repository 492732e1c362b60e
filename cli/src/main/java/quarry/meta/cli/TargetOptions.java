package quarry.meta.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The conditions on the key that a move or a copy writes. */
final class TargetOptions {
  @Option(names = "--if-absent", description = "Only if the new key does not exist.")
  boolean ifAbsent;

  @Option(
      names = "--if-target-match",
      paramLabel = "ETAG",
      description = "Only if the new key has this etag.")
  @Nullable String ifMatch;

  @Option(
      names = "--if-target-version",
      paramLabel = "VERSION",
      description = "Only if the new key has this version.")
  @Nullable Long ifVersion;

  /** Refuses these and the source's conditions, if they can hold for only one object. */
  void requireFitForFolder(ConditionOptions source) {
    if (source.ifMatch != null
        || source.ifVersion != null
        || ifMatch != null
        || ifVersion != null) {
      throw new IllegalArgumentException(
          "An etag or a version is of one object, so not for --recursive");
    }
  }
}
