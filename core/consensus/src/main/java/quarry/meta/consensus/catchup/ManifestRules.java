package quarry.meta.consensus.catchup;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.meta.consensus.wire.CheckpointManifest;

/** What a receiver requires of a manifest before it stages anything. */
public final class ManifestRules {
  private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.-]{0,127}");

  private ManifestRules() {}

  /** Whether its engine is known, and no file would land outside the folder or on another. */
  public static boolean isWellFormed(CheckpointManifest manifest) {
    Set<String> names = new HashSet<>();
    return manifest.getEngine() != CheckpointManifest.Engine.UNRECOGNIZED
        && manifest.getFilesList().stream()
            .allMatch(
                file ->
                    file.getSize() >= 0
                        && PLAIN_NAME.matcher(file.getName()).matches()
                        && names.add(file.getName()));
  }
}
