package quarry.meta.consensus.raft;

import java.util.Arrays;
import java.util.function.Consumer;
import quarry.meta.consensus.raft.ModelNode.Folder;
import quarry.meta.consensus.raft.ModelNode.Start;
import quarry.meta.consensus.raft.ModelState.Event;

/** What can be done to nodes in the model, and the assumptions that limit it. */
final class ModelFaults {
  private final ModelBounds bounds;
  private final ModelRules rules;
  private final Consumer<ModelState> next;

  ModelFaults(ModelBounds bounds, ModelRules rules, Consumer<ModelState> next) {
    this.bounds = bounds;
    this.rules = rules;
    this.next = next;
  }

  void cutPower(ModelState state) {
    if (state.may(Event.POWER_CUT)) {
      ModelState after = state.then("the site loses power", 0).spend(Event.POWER_CUT);
      for (int n = 0; n < state.nodes.length; n++) {
        startAgain(after, n);
      }
      next.accept(after);
    }
  }

  /** If none had started, nothing tells the images from a new cluster. */
  void putBackFirstImages(ModelState state) {
    int all = (1 << state.nodes.length) - 1;
    for (int started = 1; started <= all && state.may(Event.FIRST_IMAGES); started++) {
      ModelState after =
          state.then("all restart on early images, of which set %d had run", started);
      after.spend(Event.FIRST_IMAGES);
      for (int n = 0; n < state.nodes.length; n++) {
        ModelLog blank = state.nodes[n].log.upTo(0);
        rollBack(after, n, 0, ModelState.has(started, n) && rules.noticesEarlyImage(blank));
      }
      next.accept(after);
    }
  }

  void explore(ModelState state, int n) {
    ModelNode node = state.nodes[n];
    if (state.may(Event.REBOOT)) {
      ModelState after = state.then("%d reboots", n).spend(Event.REBOOT);
      startAgain(after, n);
      next.accept(after);
    }
    if (state.may(Event.TRUST)
        && (!node.harmed || mayTrustWrongly(state))
        && rules.mayTrust(node)) {
      ModelState after = state.then("%d restarts with --trust-disk", n).spend(Event.TRUST);
      startAgain(after, n);
      Start start = after.nodes[n].start;
      after.nodes[n].start =
          new Start(start.id(), true, false, start.vouched(), start.recorded(), 0);
      next.accept(after);
    }
    for (int kept = 0; kept <= node.log.length && state.may(Event.HARM); kept++) {
      ModelState after = state.then("%d restarts with %d entries", n, kept, 0).spend(Event.HARM);
      rollBack(after, n, kept);
      after.nodes[n].harmed = true;
      next.accept(after);
    }
    ModelLog branch = state.may(Event.OLD_BRANCH) ? node.dropped : null;
    for (int kept = 1; branch != null && kept <= branch.length; kept++) {
      ModelState after =
          state.then("%d restarts with %d entries of the log that it gave up", n, kept, 0);
      after.spend(Event.OLD_BRANCH).nodes[n].log = branch;
      rollBack(after, n, kept);
      after.nodes[n].harmed = true;
      for (ModelNode each : after.nodes) {
        each.dropped = after.may(Event.OLD_BRANCH) ? each.dropped : null;
      }
      next.accept(after);
    }
    if (state.may(Event.WIPE)) {
      String step =
          bounds.early() ? "%d restarts on an early image" : "%d restarts on an empty disk";
      ModelState after = state.then(step, n).spend(Event.WIPE);
      if (state.may(Event.RETURN) && node.former == null) {
        after.nodes[n].former = node.folder();
      }
      boolean noticed =
          bounds.recreated()
              ? rules.noticesNewFolder(state.committed, n)
              : !bounds.early() || rules.noticesEarlyImage(node.log.upTo(0));
      rollBack(after, n, 0, noticed);
      next.accept(after);
    }
    if (state.may(Event.RETURN) && node.former != null) {
      returnTo(node.former, state, n);
    }
    if (state.may(Event.SWAP)) {
      swap(state, n);
    }
  }

  /** A listener guards only elections. A trusted old copy could still help an earlier leader. */
  private boolean mayTrustWrongly(ModelState state) {
    return bounds.listener()
        && Arrays.stream(state.nodes).allMatch(node -> node.role == ModelNode.Role.FOLLOWER);
  }

  /** Ends a node's process, and starts one that has drawn a new start id. */
  void startAgain(ModelState state, int n) {
    endProcess(state, n);
    ModelNode node = state.nodes[n];
    Start old = node.start;
    // What no step would read is left out, so that it does not multiply the states.
    int former = bounds.has(Event.TRUST) ? old.vouched() | 1 << old.id() : 0;
    int configured = 0;
    ModelLog listed = bounds.configured(state);
    boolean listsVoters = rules == ModelRules.RELEASED || bounds.firstLevel();
    for (int voter = 0; voter < state.nodes.length && listsVoters; voter++) {
      configured |= listed.isVoter(voter) ? 1 << voter : 0;
    }
    node.start =
        new Start(++node.lastStartId, false, old.lost(), former, old.recorded(), configured);
  }

  /**
   * The assumptions about disks in docs/concepts/guarantees.md. A node that is no voter may be
   * harmed.
   */
  boolean keepsAssumptions(ModelState state) {
    if (bounds.anyHarm()) {
      return true;
    }
    ModelLog committed = state.committed;
    int lead = 0;
    for (int n = 0; n < state.nodes.length; n++) {
      lead += !committed.isVoter(n) ? 0 : state.nodes[n].harmed ? -1 : 1;
    }
    for (int index = 1; index <= committed.length && lead > 0; index++) {
      ModelLog before = committed.upTo(index - 1);
      if (committed.upTo(index).membership.getVotersAdded() > before.membership.getVotersAdded()
          && !isPromotionKnown(state, before)) {
        return false;
      }
    }
    return lead > 0;
  }

  /**
   * The rules must see to this themselves, unless a voter that was removed is harmed, and it or
   * another runs on an old copy.
   */
  private static boolean isPromotionKnown(ModelState state, ModelLog before) {
    ModelLog witnessed = before.upTo(Math.max(before.membershipIndex, before.barrierIndex));
    boolean guarded = true;
    boolean visible = true;
    for (int n = 0; n < state.nodes.length; n++) {
      ModelNode node = state.nodes[n];
      if (before.isVoter(n)) {
        if ((!node.harmed && node.log.holds(witnessed))
            || node.start.recorded() > before.membership.getVotersAdded()) {
          return true;
        }
        guarded &= !node.harmed || state.committed.isVoter(n);
        visible &= !node.harmed || node.start.lost();
      }
    }
    return guarded || visible;
  }

  private void rollBack(ModelState state, int n, int kept) {
    rollBack(state, n, kept, kept == 0);
  }

  private void rollBack(ModelState state, int n, int kept, boolean lost) {
    ModelNode node = state.nodes[n];
    ModelLog log = node.log.upTo(kept);
    // A copy has the start id that its log names, under which it counts if it is trusted.
    int startId = bounds.listener() ? log.named(n) : 0;
    Start forgotten = new Start(startId, false, lost, 0, node.start.recorded(), 0);
    node.runOn(new Folder(log, log.term, false, forgotten));
    startAgain(state, n);
  }

  private void returnTo(Folder former, ModelState state, int n) {
    ModelState after = state.then("%d returns to the folder that it left", n).spend(Event.RETURN);
    ModelNode node = after.nodes[n];
    boolean lost = former.start().lost() || rules.isBehind(former.log(), node.watermark);
    Start start = new Start(0, false, lost, 0, node.start.recorded(), 0);
    node.runOn(new Folder(former.log(), former.term(), former.voted(), start));
    node.former = null;
    node.watermark = null;
    startAgain(after, n);
    next.accept(after);
  }

  private void swap(ModelState state, int n) {
    ModelState.LeftBehind other = state.leftBehind;
    if (other != null && other.node() != n) {
      return;
    }
    ModelState after =
        state.then(other == null ? "%d moves to another machine" : "%d changes machine again", n);
    ModelNode node = after.nodes[n];
    after.leftBehind = new ModelState.LeftBehind(n, node.folder());
    if (other != null) {
      after.spend(Event.SWAP);
      node.runOn(other.folder());
      node.harmed = true;
    }
    if (other != null && rules.keepsStartId(node.start.verified())) {
      endProcess(after, n);
    } else {
      startAgain(after, n);
    }
    if (!after.may(Event.SWAP)) {
      after.leftBehind = null;
    }
    next.accept(after);
  }

  private static void endProcess(ModelState state, int n) {
    state.nodes[n].follow(state.nodes[n].term);
    for (ModelNode other : state.nodes) {
      other.roll &= ~(1 << n);
    }
  }
}
