package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.UnavailableException;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

@Command(description = "Print changes as they commit, in log order, until interrupted.")
final class WatchCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofSeconds(1);

  @Parameters(arity = "0..1", paramLabel = "BUCKET[/PREFIX]", description = "Default: everything.")
  private String target = "";

  @Option(
      names = "--after",
      paramLabel = "INDEX|CURSOR",
      description = "Begin behind this log index or cursor. Default: now.")
  private @Nullable String after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop at the end of the log entry that holds the Nth change.")
  private long remaining = Long.MAX_VALUE;

  @Override
  int run(QuarryClient client) {
    ObjectPath filter = ObjectPath.prefix(target);
    Cursor start = start(client);
    output.err().println("Watching after " + start.token());
    ChangeStream stream = client.changesAfter(start);
    while (remaining > 0 && output.isOpen()) {
      for (ChangeEntry entry : next(stream)) {
        if (remaining > 0) {
          entry.getChangesList().stream()
              .filter(change -> matches(filter, change))
              .forEach(change -> print(new Cursor(start.clusterId(), entry.getIndex()), change));
        }
      }
    }
    return ExitCode.OK;
  }

  private Cursor start(QuarryClient client) {
    if (after == null) {
      return new Cursor(client.clusterId(), client.readIndex());
    }
    return after.matches("[0-9]{1,18}")
        ? new Cursor(client.clusterId(), Long.parseLong(after))
        : Cursor.parse(after);
  }

  /** An outage only delays a watch, since its cursor has not moved. */
  private List<ChangeEntry> next(ChangeStream stream) {
    try {
      return stream.next(POLL);
    } catch (UnavailableException e) {
      output.err().println("Still waiting: " + e.getMessage());
      return List.of();
    }
  }

  private static boolean matches(ObjectPath filter, Change change) {
    return (filter.bucket().isEmpty() || filter.bucket().equals(change.getBucket()))
        && change.getKey().toStringUtf8().startsWith(filter.key());
  }

  private void print(Cursor cursor, Change change) {
    remaining--;
    ObjectPath path = new ObjectPath(change.getBucket(), change.getKey().toStringUtf8());
    String size = change.hasAfter() ? "  " + change.getAfter().getSize() + " bytes" : "";
    output.print(
        () -> "%d  %-13s  %s%s".formatted(cursor.index(), kind(change), path, size),
        () -> json(cursor, path, change));
  }

  private static ObjectNode json(Cursor cursor, ObjectPath path, Change change) {
    ObjectNode json =
        Output.object()
            .put("index", cursor.index())
            .put("cursor", cursor.token())
            .put("kind", kind(change))
            .put("bucket", path.bucket());
    if (change.getKind() == Change.Kind.OBJECT) {
      json.put("key", path.key());
    }
    if (change.hasBefore()) {
      json.set("before", ObjectJson.of(new ObjectInfo(path.key(), change.getBefore())));
    }
    if (change.hasAfter()) {
      json.set("after", ObjectJson.of(new ObjectInfo(path.key(), change.getAfter())));
    }
    return json;
  }

  private static String kind(Change change) {
    return switch (change.getKind()) {
      case OBJECT -> change.hasAfter() ? "put" : "delete";
      case BUCKET_CREATED -> "create-bucket";
      case BUCKET_DELETED -> "delete-bucket";
      case UNRECOGNIZED -> "unknown";
    };
  }
}
