package quarry.meta.cli;

import picocli.CommandLine.Option;
import quarry.meta.client.Session;

/** For the commands whose output a script might take as proof that a blob is free. */
final class ObjectModelOption {
  @Option(
      names = "--object-model",
      description = "Confirm that whatever reads the output knows that records may share blobs.")
  private boolean isKnown;

  Session apply(Session session) {
    return isKnown ? session.withObjectModel() : session;
  }
}
