package quarry.meta.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Displaced;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;

@Command(description = "Remove an object. Without a condition, a missing key is no error.")
final class RemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET/KEY", description = "The object.")
  private String target;

  @Mixin private ConditionOptions only;
  @Mixin private VersionOption version;

  @Option(
      names = "--all-versions",
      description = "With --recursive: remove every version and delete marker, for good.")
  private boolean allVersions;

  @Option(
      names = {"-r", "--recursive"},
      description =
          "Remove every key under a folder, in batches of 1,000. Only each batch is atomic.")
  private boolean recursive;

  @Mixin private PreviousOption previous;

  @Override
  int run(QuarryClient client) {
    boolean conditional = only.ifMatch != null || only.ifVersion != null || only.ifExists;
    if (allVersions && !recursive) {
      throw new IllegalArgumentException("--all-versions needs --recursive");
    } else if (recursive) {
      version.refuseForFolder();
      previous.refuseFor("--recursive");
      if (conditional) {
        throw new IllegalArgumentException("A condition is on one object, so not for --recursive");
      }
      FolderBatches folder =
          new FolderBatches(previous.declare(client), output, ObjectPath.folder(target), "Removed");
      if (allVersions) {
        folder.removeVersions();
      } else {
        folder.remove();
      }
      return ExitCode.OK;
    }
    ObjectPath path = ObjectPath.object(target);
    DeleteOp delete = version.addTo(DeleteOp.of(path.key()), DeleteOp::versionId);
    if (!conditional) {
      removeIfPresent(client, path, delete);
      return ExitCode.OK;
    }
    delete = only.ifExists ? delete.ifExists() : delete;
    delete = only.addTo(delete, DeleteOp::ifMatch, DeleteOp::ifVersion);
    previous.write(client, path.bucket(), delete, output, "Removed " + path, Session::delete);
    return ExitCode.OK;
  }

  /**
   * Only the leader can say that there is nothing to do. A stat misses a put that has yet to
   * commit, and in a migration even the delete of a missing key must be noted.
   */
  private void removeIfPresent(QuarryClient client, ObjectPath path, DeleteOp delete) {
    Displaced result;
    try {
      result = previous.declare(client).writeReturningPrevious(path.bucket(), delete);
    } catch (QuarryException refused) {
      if (!refused.needsObjectModel()) {
        throw refused;
      }
      // There is a record, which may share its blob. Removing it unseen may need no declaration.
      previous.write(client, path.bucket(), delete, output, "Removed " + path, Session::delete);
      return;
    }
    if (result.isGone() || result.previous().isPresent() || result.receipt().isDeleteMarker()) {
      previous.print(result, output, "Removed " + path);
    } else {
      output.print(
          () ->
              version.id != null
                  ? "Nothing to do: " + path + " has no such version"
                  : "Nothing to do: there is no object " + path + hint(client, path),
          () -> Output.object().put("index", result.receipt().index()).put("removed", false));
    }
  }

  private String hint(QuarryClient client, ObjectPath path) {
    ListQuery under = ListQuery.of(path.bucket()).prefix(ObjectPath.folder(target).key());
    return client.list(under.maxKeys(1)).objects().isEmpty()
        ? ""
        : ". For the keys under it, add --recursive";
  }
}
