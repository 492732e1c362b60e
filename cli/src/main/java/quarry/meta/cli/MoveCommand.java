package quarry.meta.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.RenameOp;
import quarry.meta.client.Session;

@Command(description = "Rename an object within its bucket, atomically.")
final class MoveCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "BUCKET/KEY", description = "The object.")
  private String source;

  @Parameters(index = "1", paramLabel = "BUCKET/NEW-KEY", description = "Replaced if it exists.")
  private String target;

  @Mixin private ConditionOptions only;

  @Mixin private TargetOptions onto;

  @Option(
      names = "--keep-modified",
      description = "Keep the object's time, which otherwise becomes the present.")
  private boolean keepModified;

  @Option(
      names = {"-r", "--recursive"},
      description =
          "Move every key under a folder, in batches of 1,000. Only each batch is atomic.")
  private boolean recursive;

  @Mixin private PreviousOption previous;

  @Override
  int run(QuarryClient client) {
    ObjectPath from = recursive ? ObjectPath.folder(source) : ObjectPath.object(source);
    ObjectPath to = recursive ? ObjectPath.folder(target) : ObjectPath.object(target);
    if (!from.bucket().equals(to.bucket())) {
      throw new IllegalArgumentException(from + " and " + to + " must be in the same bucket");
    }
    if (recursive) {
      previous.refuseFor("--recursive");
      moveFolder(client, from, to);
      return ExitCode.OK;
    }
    to.requireWholeKeyFor(from);
    RenameOp rename = rename(from.key(), to.key());
    rename = only.addTo(rename, RenameOp::ifMatch, RenameOp::ifVersion);
    rename = onto.ifMatch == null ? rename : rename.ifTargetMatch(onto.ifMatch);
    rename = onto.ifVersion == null ? rename : rename.ifTargetVersion(onto.ifVersion);
    String done = "Moved " + from + " to " + to;
    previous.write(client, from.bucket(), rename, output, done, Session::rename);
    return ExitCode.OK;
  }

  private void moveFolder(QuarryClient client, ObjectPath from, ObjectPath to) {
    onto.requireFitForFolder(only);
    if (to.key().startsWith(from.key())) {
      throw new IllegalArgumentException(to + " lies within " + from);
    }
    FolderBatches batches =
        new FolderBatches(previous.declare(client), output, from, "Moved").into(to);
    if (from.key().startsWith(to.key())) {
      // Moving a/b/ to a/ would take a/b/b/x to a/b/x, where it would be moved again.
      String inner = from.key() + from.key().substring(to.key().length());
      if (!client.list(ListQuery.of(from.bucket()).prefix(inner).maxKeys(1)).objects().isEmpty()) {
        throw new IllegalArgumentException(
            "The keys under %s would land in %s again; move them by way of another folder"
                .formatted(new ObjectPath(from.bucket(), inner), from));
      }
    }
    batches.run(key -> rename(key, to.key() + key.substring(from.key().length())));
  }

  private RenameOp rename(String key, String to) {
    RenameOp rename = RenameOp.of(key, to);
    rename = keepModified ? rename.keepModified() : rename;
    return onto.ifAbsent ? rename.ifAbsent() : rename;
  }
}
