package quarry.meta.cli;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.Patience;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

@Command(
    description = "Add, remove or replace a voter, or move leadership.",
    subcommands = {
      VoterCommand.Add.class,
      VoterCommand.Remove.class,
      VoterCommand.Replace.class,
      VoterCommand.Lead.class
    })
final class VoterCommand {
  /** A change, which is reported once it has committed. */
  abstract static class Action extends ClientCommand {
    /** Makes the change, and says what was done. */
    abstract String change(QuarryClient client);

    @Override
    final int run(QuarryClient client) {
      String done = change(reached(client));
      output.print(() -> done, () -> Output.object().put("done", done));
      return ExitCode.OK;
    }

    /** Returns all the voters, if this is one. */
    final List<VoterStatus> requireVoter(QuarryClient client, String id) {
      // Only the leader's status is sure to name a voter that is still joining.
      List<VoterStatus> voters =
          client.withTimeout(cluster.timeoutOr(TIMEOUT)).admin().leaderStatus().getVotersList();
      if (voters.stream().noneMatch(v -> v.getId().equals(id))) {
        throw new IllegalArgumentException(Texts.quote(id) + " is not a voter");
      }
      return voters;
    }
  }

  /** A change that begins with a new voter copying the whole namespace. */
  abstract static class Growth extends Action {
    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(2);
    private static final long LOOK_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Option(
        names = "--no-old-images",
        description =
            "Needed to add to a sole voter. Confirm that no earlier image of its machine will ever"
                + " be started.")
    private boolean noOldImages;

    /** The wait ends when progress does, long before this. */
    @Override
    Duration usualTimeout() {
      return Duration.ofDays(7);
    }

    final void add(QuarryClient client, String id, String address) {
      output.err().println("Waiting for " + id + " to catch up.");
      ClusterAdmin admin = client.admin();
      Runnable change =
          noOldImages ? () -> admin.addSecondVoter(id, address) : () -> admin.addVoter(id, address);
      CompletableFuture<Void> added =
          CompletableFuture.runAsync(change, Thread::startVirtualThread);
      Patience patience = new Patience(id, InstantSource.system(), output.err()::println);
      while (!isDone(added)) {
        look(client.withTimeout(LOOK_TIMEOUT).admin(), address, patience);
        if (patience.hasRunOut()) {
          throw QuarryException.of(
              Replies.error(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "%s has made no progress for %d minutes, and may still be added; see 'status'"
                      .formatted(id, Patience.LIMIT.toMinutes())));
        }
      }
    }

    /** Waits a moment for the change, and throws its failure. */
    private static boolean isDone(CompletableFuture<Void> change) {
      try {
        return change
            .thenApply(_ -> true)
            .completeOnTimeout(false, LOOK_GAP_NANOS, TimeUnit.NANOSECONDS)
            .join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException failure ? failure : e;
      }
    }

    private static void look(ClusterAdmin admin, String address, Patience patience) {
      try {
        NodeStatus status = admin.status(address);
        String leader = status.getLeader().getAddress();
        patience.onStatus(status, leader.isEmpty() ? 0 : admin.status(leader).getCommitIndex());
      } catch (QuarryException silent) {
        // A node that does not answer shows no progress.
      }
    }
  }

  @Command(name = "add", description = "Add a voter that is running on an empty folder.")
  static final class Add extends Growth {
    @Parameters(index = "0", paramLabel = "ID", description = "The id in its configuration.")
    private String id;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "Its native address.")
    private String address;

    @Override
    String change(QuarryClient client) {
      add(client, id, address);
      return "Added " + id;
    }
  }

  @Command(
      name = "remove",
      description =
          "Remove a voter. It may be down, unless it is one of two. A leader hands over first.")
  static final class Remove extends Action {
    @Parameters(paramLabel = "ID", description = "The voter.")
    private String id;

    @Override
    String change(QuarryClient client) {
      ClusterAdmin admin = client.admin();
      requireVoter(client, id);
      admin.removeVoter(id);
      return "Removed " + id;
    }
  }

  @Command(
      name = "replace",
      description = "Add a new voter and, once it counts, remove an old one.")
  static final class Replace extends Growth {
    @Parameters(index = "0", paramLabel = "OLD-ID", description = "The voter to remove.")
    private String oldId;

    @Parameters(index = "1", paramLabel = "NEW-ID", description = "The voter to add.")
    private String newId;

    @Parameters(index = "2", paramLabel = "HOST:PORT", description = "The new voter's address.")
    private String address;

    @Override
    String change(QuarryClient client) {
      if (oldId.equals(newId)) {
        throw new IllegalArgumentException(
            "The new voter needs an id of its own. For a new disk, just start the voter on it.");
      }
      ClusterAdmin admin = client.withTimeout(cluster.timeoutOr(Patience.LIMIT)).admin();
      String rest = "'quarry-meta voter remove " + oldId + "'";
      if (requireVoter(client, oldId).stream()
          .anyMatch(voter -> voter.getId().equals(newId) && !voter.getJoining())) {
        throw new IllegalArgumentException(
            "%s already votes, so this would leave one voter fewer. To finish a replacement, run %s"
                .formatted(newId, rest));
      }
      add(client, newId, address);
      output.noteDone(
          "Added " + newId + ". To finish, run " + rest, Output.object().put("added", newId));
      output.err().println("Added " + newId + "; now removing " + oldId + ".");
      admin.removeVoter(oldId);
      return "Replaced " + oldId + " with " + newId;
    }
  }

  @Command(name = "lead", description = "Hand leadership to another voter.")
  static final class Lead extends Action {
    @Parameters(arity = "0..1", paramLabel = "ID", description = "Default: the best follower.")
    private String id = "";

    @Override
    String change(QuarryClient client) {
      client.admin().transferLeader(id);
      return "Handed leadership to " + (id.isEmpty() ? "a follower" : id);
    }
  }
}
