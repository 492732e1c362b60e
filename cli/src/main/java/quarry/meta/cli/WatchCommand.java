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
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

@Command(description = "Print changes as they commit, in log order, until interrupted.")
final class WatchCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofSeconds(1);

  /** How often a filter that passes over every change shows how far it has got. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  @Parameters(arity = "0..1", paramLabel = "BUCKET[/PREFIX]", description = "Default: everything.")
  private String target = "";

  @Option(
      names = "--after",
      paramLabel = "INDEX|CURSOR",
      description = "Begin behind this cursor, or this whole log entry. Default: now.")
  private @Nullable String after;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop at the end of the log entry that holds the Nth change.")
  private long remaining = Long.MAX_VALUE;

  @Override
  int run(QuarryClient client) {
    ObjectPath filter = ObjectPath.prefix(target);
    WatchPosition position = start(client);
    output.err().println("Watching after " + position.token());
    ChangeStream stream = client.changesAfter(position.cursor());
    long shownNanos = System.nanoTime();
    boolean passedOver = false;
    while (remaining > 0 && output.isOpen()) {
      for (ChangeEntry entry : next(stream)) {
        if (remaining <= 0) {
          break;
        }
        for (int i = position.changesSeen(); i < entry.getChangesCount(); i++) {
          position = position.next(entry, stream.cursorAfter(entry));
          passedOver = !matches(filter, entry.getChanges(i));
          if (!passedOver) {
            print(entry.getIndex(), position, entry.getChanges(i));
            shownNanos = System.nanoTime();
          }
        }
        position = new WatchPosition(stream.cursorAfter(entry), 0);
      }
      // Or the last cursor that was shown would in time fall out of the log.
      if (passedOver && remaining > 0 && System.nanoTime() - shownNanos >= QUIET.toNanos()) {
        printProgress(position);
        shownNanos = System.nanoTime();
        passedOver = false;
      }
    }
    return ExitCode.OK;
  }

  private WatchPosition start(QuarryClient client) {
    if (after != null && !after.matches("[0-9]{1,18}")) {
      return WatchPosition.parse(after);
    }
    long index = after == null ? client.readIndex() : Long.parseLong(after);
    return new WatchPosition(new Cursor(client.clusterId(), client.historyId(), index, 0), 0);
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

  private void printProgress(WatchPosition position) {
    output.printAside(
        "Watching after " + position.token(),
        () -> json(position.cursor().index(), position, "progress"));
  }

  private void print(long index, WatchPosition position, Change change) {
    remaining--;
    ObjectPath path = new ObjectPath(change.getBucket(), change.getKey().toStringUtf8());
    String size = change.hasAfter() ? "  " + change.getAfter().getSize() + " bytes" : "";
    String moved =
        change.getMovedTo().isEmpty()
            ? ""
            : "  moved to " + Texts.escape(change.getMovedTo().toStringUtf8());
    String by = change.getBy().isEmpty() ? "" : "  by " + Texts.escape(change.getBy());
    output.print(
        () -> "%d  %-13s  %s%s%s%s".formatted(index, kind(change), path, size, moved, by),
        () -> json(index, position, path, change));
  }

  private static ObjectNode json(long index, WatchPosition position, String kind) {
    return Output.object().put("index", index).put("cursor", position.token()).put("kind", kind);
  }

  private static ObjectNode json(
      long index, WatchPosition position, ObjectPath path, Change change) {
    ObjectNode json = json(index, position, kind(change)).put("bucket", path.bucket());
    if (change.getKind() == Change.Kind.OBJECT) {
      json.put("key", path.key());
    }
    if (!change.getMovedTo().isEmpty()) {
      json.put("movedTo", change.getMovedTo().toStringUtf8());
    }
    if (!change.getBy().isEmpty()) {
      json.put("by", change.getBy());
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
