package quarry.meta.cli;

import picocli.CommandLine.Option;
import quarry.meta.client.Session;

/** For the commands whose output a script might take to mean that an old version's blob is free. */
final class VersionsOption {
  @Option(
      names = "--knows-versions",
      description =
          "Confirm that the caller knows that old versions keep their blobs. Implies"
              + " --object-model.")
  private boolean isKnown;

  boolean isKnown() {
    return isKnown;
  }

  /** Returns the session for calls whose records are printed. */
  Session apply(Session session, ObjectModelOption objectModel) {
    if (isKnown) {
      return session.withObjectModel();
    }
    return objectModel.isKnown() ? session.withObjectModelButNoVersions() : session;
  }
}
