package quarry.meta.cli;

import picocli.CommandLine.Option;
import quarry.meta.client.Session;

/** For the commands that free blobs, or whose output a script might take to mean that one is. */
final class ObjectModelOption {
  @Option(
      names = "--object-model",
      description = "Confirm that the caller knows that records may have parts and share blobs.")
  private boolean isKnown;

  boolean isKnown() {
    return isKnown;
  }

  Session apply(Session session) {
    return isKnown ? session.withObjectModel() : session;
  }
}
