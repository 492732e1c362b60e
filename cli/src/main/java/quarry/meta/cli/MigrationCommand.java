package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Tombstones;

@Command(
    description = "Take a bucket over from another store, or import into one that is in use.",
    subcommands = {
      MigrationCommand.Begin.class,
      MigrationCommand.Status.class,
      HeadersCommand.class,
      CutoverCommand.class,
      MigrationCommand.Finish.class
    })
final class MigrationCommand {
  @Command(
      name = "begin",
      description = "Make every delete leave a tombstone. Take the inventory or export afterwards.")
  static final class Begin extends ClientCommand {
    @Mixin private BucketSelection buckets;

    @Override
    int run(QuarryClient client) throws InterruptedException {
      long latestMs = 0;
      int done = 0;
      for (String name : buckets.names(client)) {
        Instant since = client.migrations().begin(name);
        latestMs = Math.max(latestMs, since.toEpochMilli());
        output.print(
            () -> "Migrating " + name + " since " + since(since.toEpochMilli()),
            () -> Output.object().put("bucket", name).put("sinceMs", since.toEpochMilli()));
        noteDone(output, ++done);
      }
      // So a script's next reading of the clock is later, even if it is cut to whole seconds.
      Thread.sleep(1000 - latestMs % 1000);
      return ExitCode.OK;
    }
  }

  @Command(name = "status", description = "Show what is known of the keys that were deleted.")
  static final class Status extends ClientCommand {
    @Mixin private BucketSelection buckets;

    @Override
    int run(QuarryClient client) {
      for (String name : buckets.names(client)) {
        Tombstones found = client.migrations().tombstones(name, List.of()).join();
        if (!found.getBucketExists()
            && found.getTracking().getState() != DeleteTracking.State.MIGRATING) {
          throw QuarryException.of(
              Replies.error(ErrorCode.NO_SUCH_BUCKET, "the bucket " + name + " does not exist"));
        }
        DeleteTracking tracking = found.getTracking();
        String waiting = found.getBlobsWait() ? "; dropped blobs wait for 'migration finish'" : "";
        output.print(
            () -> name + ": " + describe(tracking) + waiting,
            () -> json(name, tracking).put("blobsWait", found.getBlobsWait()));
      }
      return ExitCode.OK;
    }

    private static String describe(DeleteTracking tracking) {
      return switch (tracking.getState()) {
        case MIGRATING -> "migrating since " + since(tracking.getSinceMs());
        case NO_DELETES ->
            tracking.getSinceMs() == 0
                ? "no key has been deleted"
                : "no key has been deleted since " + Instant.ofEpochMilli(tracking.getSinceMs());
        case MARKERS_ONLY -> "only imports have deleted keys, and those have tombstones";
        case UNTRACKED, UNRECOGNIZED -> "keys may have been deleted; an import needs a migration";
      };
    }

    private static ObjectNode json(String name, DeleteTracking tracking) {
      String state = tracking.getState().name().toLowerCase(Locale.ROOT);
      ObjectNode json = Output.object().put("bucket", name).put("state", state);
      return tracking.getSinceMs() == 0 ? json : json.put("sinceMs", tracking.getSinceMs());
    }
  }

  @Command(name = "finish", description = "End the migration, and remove its tombstones.")
  static final class Finish extends ClientCommand {
    @Mixin private BucketSelection buckets;

    @Override
    int run(QuarryClient client) {
      int done = 0;
      for (String name : buckets.names(client)) {
        client.migrations().finish(name);
        output.print(
            () -> name + " now has no migration and no tombstones",
            () -> Output.object().put("bucket", name));
        noteDone(output, ++done);
      }
      return ExitCode.OK;
    }
  }

  private static String since(long timeMs) {
    return timeMs == 0 ? "an import created it" : Instant.ofEpochMilli(timeMs).toString();
  }

  private static void noteDone(Output output, int buckets) {
    output.noteDone(
        "Done for " + buckets + " of the buckets. The same command is safe to repeat.",
        Output.object().put("buckets", buckets));
  }
}
