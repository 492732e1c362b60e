package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.Cursor;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.UnavailableException;
import quarry.meta.gateway.json.KindNames;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.security.Holder;

@Command(description = "Print changes as they commit, in log order, until interrupted.")
final class WatchCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofSeconds(1);

  /** How often a filter that passes over every change shows how far it has got. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  /** Likewise after this many entries that hold no change for this credential. */
  private static final long QUIET_ENTRIES = 100;

  @Parameters(arity = "0..1", paramLabel = "BUCKET[/PREFIX]", description = "Default: everything.")
  private String target = "";

  @Option(
      names = "--after",
      paramLabel = "INDEX|CURSOR",
      description = "Begin behind this cursor, or this whole log entry. Default: now.")
  private @Nullable String after;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description = "Begin with the changes from this time on, such as 2027-01-06T09:30:00Z.")
  private @Nullable Instant since;

  @Option(
      names = "--trust-index",
      description =
          "Needed with --after INDEX: confirms that the cluster has not been restored, nor its"
              + " voters put back on old disks, since that index was read.")
  private boolean trustIndex;

  @Option(
      names = "--same-buckets",
      description =
          "Needed with a credential and a cursor ending in +N from below format level 3: confirms"
              + " that it was printed with a credential for the same buckets.")
  private boolean sameBuckets;

  @Option(
      names = "--object-model",
      description = "Also print changes to buckets' settings, and to buckets that share blobs.")
  private boolean objectModel;

  @Mixin private VersionsOption versions;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop at the end of the log entry that holds the Nth change.")
  private long remaining = Long.MAX_VALUE;

  private WatchPosition position = new WatchPosition(new Cursor("", 0));
  private String scope = "";
  private long shownIndex;
  private long shownNanos;

  @Override
  int run(QuarryClient client) throws IOException {
    objectModel |= versions.isKnown();
    ObjectPath filter = ObjectPath.prefix(target);
    scope = WatchPosition.scopeOf(credentialBuckets(), objectModel);
    position = start(client);
    position.requireScope(scope);
    if (objectModel) {
      position.requireCountedWithObjectModel();
    }
    // In a cluster without credentials, everybody counts the same changes.
    if (cluster.credentials() != null && !sameBuckets) {
      position.requireKnownScope();
    }
    requireAccess(client, filter.bucket());
    output.err().println("Watching after " + position.token());
    noteShown();
    // The entry in which the cursor stands may have nothing that the nodes' filter would pass.
    try {
      follow(client, filter, false, () -> position.changesSeen() > 0);
    } catch (QuarryException e) {
      // Only a filtered watch can have shown such an entry, and its cursor stands just before it.
      if (!(e.needsObjectModel() || e.isUnknownChangeKind()) || filter.bucket().isEmpty()) {
        throw e;
      }
    }
    try {
      follow(client, filter, !filter.bucket().isEmpty(), () -> true);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.UPGRADE_REQUIRED) {
        throw e;
      }
      follow(client, filter, false, () -> true); // Nodes filter only from format level 3.
    }
    return ExitCode.OK;
  }

  private void follow(
      QuarryClient client, ObjectPath filter, boolean nodesFilter, BooleanSupplier goesOn) {
    ChangeStream stream =
        nodesFilter
            ? client.changesAfter(position.cursor(), filter.bucket(), filter.key())
            : client.changesAfter(position.cursor());
    stream = objectModel ? stream.withObjectModel() : stream;
    stream = versions.isKnown() ? stream.knowing(ChangeKinds.OF_FOURTH_LEVEL) : stream;
    while (remaining > 0 && output.isOpen() && goesOn.getAsBoolean()) {
      for (ChangeEntry entry : next(stream)) {
        if (remaining > 0) {
          Cursor behind = stream.cursorAfter(entry);
          position = nodesFilter ? position.advancedToEntryAt(behind) : position;
          printRestOf(entry, behind, filter);
        }
      }
      if (remaining > 0 && position.changesSeen() == 0) {
        position = new WatchPosition(stream.cursor());
        printProgressIfDue(target.isEmpty() ? QUIET_ENTRIES : 1);
      }
    }
  }

  private void printRestOf(ChangeEntry entry, Cursor behind, ObjectPath filter) {
    // Entries have eras from format level 3. Until then, release 0.3.0 must parse every token
    // that it could have printed itself.
    String shownScope = behind.era() == 0 && !objectModel ? "" : scope;
    for (int i = 0; i < entry.getChangesCount(); i++) {
      Change change = entry.getChanges(i);
      // A cursor counts the changes that nodes have filtered out too, so it suits any filter.
      int seen = Math.max(i, change.getOrdinal()) + 1;
      if (seen > position.changesSeen() && matches(filter, change)) {
        position =
            seen < Math.max(entry.getChangesCount(), entry.getUnfilteredChanges())
                ? new WatchPosition(position.cursor(), seen, shownScope)
                : new WatchPosition(behind);
        print(entry.getIndex(), change);
        noteShown();
      }
    }
    position = new WatchPosition(behind);
  }

  private WatchPosition start(QuarryClient client) {
    if (since != null) {
      if (after != null) {
        throw new IllegalArgumentException("give either --after or --since, not both");
      }
      return new WatchPosition(client.cursorAt(since));
    }
    if (after != null && !after.matches("[0-9]{1,18}")) {
      return WatchPosition.parse(after);
    }
    if (after == null) {
      // Only a page gives the log's hash, without which the first cursor shown would be bare.
      ChangeStream now =
          client
              .withObjectModel()
              .changesAfter(cursorAt(client, client.readIndex()))
              .knowing(ChangeKinds.OF_FOURTH_LEVEL);
      now.next(Duration.ZERO);
      return new WatchPosition(now.cursor());
    }
    long index = Long.parseLong(after);
    if (index > 0 && !trustIndex) {
      throw new IllegalArgumentException(
          "an index cannot show whether the cluster has been restored since. Give --after a cursor"
              + " that 'watch' has shown, or add --trust-index if you know that it has not");
    }
    return new WatchPosition(cursorAt(client, index));
  }

  private List<String> credentialBuckets() throws IOException {
    Path folder = cluster.credentials();
    return folder == null
        ? List.of()
        : Holder.of(new CredentialFolder(folder).certificate()).buckets();
  }

  private static Cursor cursorAt(QuarryClient client, long index) {
    return new Cursor(client.clusterId(), client.historyId(), index, 0);
  }

  /**
   * An unfiltered stream leaves out what a credential may not see, which would look like a quiet
   * bucket.
   */
  private void requireAccess(QuarryClient client, String bucket) {
    try {
      if (!bucket.isEmpty()) {
        // In the cursor's cluster, or the client would keep whichever answered first.
        var _ = client.resume(new Cursor(position.cursor().clusterId(), 0)).statBucket(bucket);
      }
    } catch (UnavailableException e) {
      output.err().println("Still waiting: " + e.getMessage());
    }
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

  /** Or the last cursor that was shown would in time fall out of the log. */
  private void printProgressIfDue(long leastEntries) {
    long index = position.cursor().index();
    if (index - shownIndex >= leastEntries && System.nanoTime() - shownNanos >= QUIET.toNanos()) {
      output.printAside("Watching after " + position.token(), () -> json(index, "progress"));
      noteShown();
    }
  }

  private void noteShown() {
    shownIndex = position.cursor().index();
    shownNanos = System.nanoTime();
  }

  private void print(long index, Change change) {
    remaining--;
    ObjectPath path = new ObjectPath(change.getBucket(), change.getKey().toStringUtf8());
    String size =
        change.getAfter().getDeleteMarker()
            ? "  delete marker"
            : change.hasAfter() ? "  " + change.getAfter().getSize() + " bytes" : "";
    long id = (change.hasAfter() ? change.getAfter() : change.getBefore()).getVersionId();
    String version = id == VersionIds.NULL ? "" : "  version " + VersionIds.format(id);
    String moved =
        change.getMovedTo().isEmpty()
            ? ""
            : "  moved to " + Texts.escape(change.getMovedTo().toStringUtf8());
    String config =
        change.hasConfigAfter()
            ? "  " + Texts.escape(ObjectJson.of(change.getConfigAfter()).toString())
            : "";
    String frees =
        change.getFreesList().stream()
            .map(blob -> "  frees " + Base64.getEncoder().encodeToString(blob.toByteArray()))
            .collect(Collectors.joining());
    String by = change.getBy().isEmpty() ? "" : "  by " + Texts.escape(change.getBy());
    output.print(
        () ->
            "%d  %-13s  %s%s%s%s%s%s"
                .formatted(
                    index, KindNames.of(change), path, size + version, moved, config, frees, by),
        () -> json(index, path, change));
  }

  private ObjectNode json(long index, String kind) {
    return Output.object().put("index", index).put("cursor", position.token()).put("kind", kind);
  }

  private ObjectNode json(long index, ObjectPath path, Change change) {
    ObjectNode json = json(index, KindNames.of(change)).put("bucket", path.bucket());
    if (!change.getKey().isEmpty()) {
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
    change.getFreesList().forEach(blob -> json.withArrayProperty("frees").add(blob.toByteArray()));
    if (change.hasConfigBefore()) {
      json.set("configBefore", ObjectJson.of(change.getConfigBefore()));
    }
    if (change.hasConfigAfter()) {
      json.set("configAfter", ObjectJson.of(change.getConfigAfter()));
    }
    return json;
  }
}
