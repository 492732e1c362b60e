package quarry.meta.cli;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Texts;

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
    abstract String change(ClusterAdmin admin);

    @Override
    final int run(QuarryClient client) {
      String done = change(reached(client).admin());
      output.print(() -> done, () -> Output.object().put("done", done));
      return ExitCode.OK;
    }

    static void requireVoter(ClusterAdmin admin, String id) {
      // Only the leader's status is sure to name a voter that is still joining.
      String leader = admin.directory().getLeader().getAddress();
      if (leader.isEmpty()) {
        throw QuarryException.of(Replies.unavailable("The cluster has no leader; see 'status'"));
      }
      if (admin.status(leader).getVotersList().stream().noneMatch(v -> v.getId().equals(id))) {
        throw new IllegalArgumentException(Texts.quote(id) + " is not a voter");
      }
    }
  }

  /** A change that begins with a new voter copying the whole namespace. */
  abstract static class Growth extends Action {
    @Override
    Duration usualTimeout() {
      return Duration.ofHours(1);
    }

    final void add(ClusterAdmin admin, String id, String address) {
      output.err().println("Waiting for " + id + " to catch up; 'status' shows its progress.");
      admin.addVoter(id, address);
    }
  }

  @Command(
      name = "add",
      description = "Add a voter that is running on an empty folder. Needs format level 2.")
  static final class Add extends Growth {
    @Parameters(index = "0", paramLabel = "ID", description = "The id in its configuration.")
    private String id;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "Its native address.")
    private String address;

    @Override
    String change(ClusterAdmin admin) {
      add(admin, id, address);
      return "Added " + id;
    }
  }

  @Command(
      name = "remove",
      description = "Remove a voter, whether it is up or not. A leader hands over first.")
  static final class Remove extends Action {
    @Parameters(paramLabel = "ID", description = "The voter.")
    private String id;

    @Override
    String change(ClusterAdmin admin) {
      requireVoter(admin, id);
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
    String change(ClusterAdmin admin) {
      if (oldId.equals(newId)) {
        throw new IllegalArgumentException(
            "The new voter needs an id of its own. For a new disk, just start the voter on it.");
      }
      requireVoter(admin, oldId);
      add(admin, newId, address);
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
    String change(ClusterAdmin admin) {
      admin.transferLeader(id);
      return "Handed leadership to " + (id.isEmpty() ? "a follower" : id);
    }
  }
}
