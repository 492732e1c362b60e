package quarry.meta.cli;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names one of a key's versions. */
final class VersionOption {
  @Option(
      names = "--version-id",
      paramLabel = "ID",
      description = "Act on this version, as 'ls --versions' shows it, and not the current object.")
  @Nullable String id;

  <T> T addTo(T op, BiFunction<T, String, T> naming) {
    return id == null ? op : naming.apply(op, id);
  }

  void refuseForFolder() {
    if (id != null) {
      throw new IllegalArgumentException("--version-id is of one object, so not for --recursive");
    }
  }
}
