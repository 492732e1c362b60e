package quarry.meta.cli;

import java.util.function.BiFunction;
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

  /** Adds the etag and the version, where given, through the operation's own methods. */
  <T> T addTo(T op, BiFunction<T, String, T> matching, BiFunction<T, Long, T> atVersion) {
    T matched = ifMatch == null ? op : matching.apply(op, ifMatch);
    return ifVersion == null ? matched : atVersion.apply(matched, ifVersion);
  }
}
