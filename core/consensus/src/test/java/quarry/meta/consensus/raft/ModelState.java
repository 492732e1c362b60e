package quarry.meta.consensus.raft;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.raft.ModelNode.Answer;
import quarry.meta.consensus.raft.ModelNode.Start;

/** The whole cluster at one point in the model, and the steps that led there. */
final class ModelState {
  static final int MAX_NODES = 6;

  private static final List<String> IDS = List.of("0", "1", "2", "3", "4", "5");

  /** What may happen only so many times. */
  enum Event {
    ADD,
    REMOVE,
    /** A joining member that has fallen silent is taken off the roll. */
    UNNAME,
    WRITE,
    REBOOT,
    POWER_CUT,
    /** An empty disk, or any earlier state of its log. */
    HARM,
    /** A copy of the log that a leader last made the node give up, or any earlier state of that. */
    OLD_BRANCH,
    /** An empty disk, however many others are harmed. */
    WIPE,
    /** Every node goes back to an image from before the first election. Only some had started. */
    FIRST_IMAGES,
    /** Back to the folder that the node had before a {@link #WIPE}, however many others are. */
    RETURN,
    /** A change between a moved folder and the one left behind, each with its mark. */
    SWAP,
    /** An honest use of --trust-disk. */
    TRUST,
    /** A configuration learns of a promotion. */
    RECORD,
    /** A leader reports its commit to a read check, whose replies then come one by one. */
    READ,
    /** A campaign to succeed the first leader once it is leaving, while the cluster still grows. */
    HANDOVER,
    CAMPAIGN;

    /** Where its budget is kept. Nothing stores it, so the order of events is free. */
    @SuppressWarnings("EnumOrdinal")
    private int shift() {
      return 3 * ordinal();
    }
  }

  /** The nodes in some order, with four bits for each place. */
  record Order(int packed, int size) {
    int node(int place) {
      return (packed >> (4 * place)) & 15;
    }

    int renumber(int nodes) {
      int places = 0;
      for (int place = 0; place < size; place++) {
        places |= (nodes >> node(place) & 1) << place;
      }
      return places;
    }
  }

  /** A leader's report of a commit that is not the newest. */
  record StaleReport(ModelLog log, int term) {}

  /** The folder that a node has left on its other machine. */
  record LeftBehind(int node, ModelNode.Folder folder) {}

  private record Step(@Nullable Step before, String format, int first, int second, int third) {}

  final ModelNode[] nodes;
  ModelLog committed;

  /** The indexes that leaders have, or had, as their commit. */
  int commitPoints;

  int ledTerms;
  @Nullable StaleReport report;
  @Nullable LeftBehind leftBehind;

  /** The promise that the last step broke, if any. */
  @Nullable String broken;

  /** How many times each event may still happen, with three bits for each. */
  private long budgets;

  private @Nullable Step step;

  ModelState(ModelNode[] nodes, ModelLog committed) {
    this.nodes = nodes;
    this.committed = committed;
  }

  static String id(int node) {
    return IDS.get(node);
  }

  static int node(String id) {
    return id.charAt(0) - '0';
  }

  static boolean has(int set, int element) {
    return (set >> element & 1) != 0;
  }

  static long mix(long hash, long value) {
    long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    return mixed ^ mixed >>> 32;
  }

  void allow(Event event, int times) {
    if (times < 0 || times > 7) {
      throw new IllegalArgumentException("the budget of " + event + " must be 0 to 7: " + times);
    }
    budgets |= (long) times << event.shift();
  }

  boolean may(Event event) {
    return ((budgets >> event.shift()) & 7) > 0;
  }

  ModelState spend(Event event) {
    budgets -= 1L << event.shift();
    return this;
  }

  /** Copies this state, for a step that is described by a format and up to three numbers. */
  ModelState then(String format, int first, int second, int third) {
    ModelNode[] copies = new ModelNode[nodes.length];
    Arrays.setAll(copies, node -> nodes[node].copy());
    ModelState next = new ModelState(copies, committed);
    next.commitPoints = commitPoints;
    next.ledTerms = ledTerms;
    next.report = report;
    next.leftBehind = leftBehind;
    next.budgets = budgets;
    next.step = new Step(step, format, first, second, third);
    return next;
  }

  ModelState then(String format, int node) {
    return then(format, node, 0, 0);
  }

  List<String> schedule() {
    Deque<String> lines = new ArrayDeque<>();
    for (Step each = step; each != null; each = each.before()) {
      lines.push(each.format().formatted(each.first(), each.second(), each.third()));
    }
    return List.copyOf(lines);
  }

  /** Never zero. Most states that differ only in the nodes' numbers have the same one. */
  long fingerprint() {
    Order order = sorted();
    long hash = mix(mix(budgets, (long) commitPoints << 32 | ledTerms), committed.hash(order));
    if (report != null) {
      hash = mix(mix(hash, report.term()), report.log().hash(order));
    }
    if (leftBehind != null) {
      ModelNode.Folder folder = leftBehind.folder();
      hash = mix(mix(hash, order.renumber(1 << leftBehind.node())), folder.log().hash(order));
      hash =
          mix(mix(hash, 2 * folder.term() + (folder.voted() ? 1 : 0)), folder.start().describe());
    }
    for (int place = 0; place < nodes.length; place++) {
      ModelNode node = nodes[order.node(place)];
      hash = mix(mix(hash, node.describe()), node.log.hash(order));
      if (node.former != null) {
        ModelNode.Folder former = node.former;
        hash = mix(mix(hash, former.log().hash(order)), former.start().describe());
        hash = mix(hash, 2 * former.term() + (former.voted() ? 1 : 0));
        hash = mix(hash, node.watermark == null ? 0 : node.watermark.length);
      }
      if (node.dropped != null) {
        hash = mix(hash, node.dropped.hash(order));
      }
      hash = mix(hash, order.renumber(node.roll) << 8 | order.renumber(node.start.configured()));
      for (int other = 0; other < nodes.length && node.role != ModelNode.Role.FOLLOWER; other++) {
        Answer answer = node.answers[order.node(other)];
        int configured = answer == null ? 0 : order.renumber(answer.start().configured());
        hash = mix(hash, describe(answer) << 8 | configured);
      }
    }
    return hash | 1;
  }

  private Order sorted() {
    long[] keys = new long[nodes.length];
    for (int n = 0; n < nodes.length; n++) {
      ModelLog log = nodes[n].log;
      long key = mix(nodes[n].describe(), log.length << 16 | log.term << 8);
      key =
          mix(
              key,
              2L * log.upTo(0).describe(n)
                  + (leftBehind != null && leftBehind.node() == n ? 1 : 0));
      for (ModelNode other : nodes) {
        key += mix(describe(other.answers[n]), other.log.length << 16 | other.log.describe(n));
      }
      keys[n] = key >>> 5 << 4 | n;
    }
    Arrays.sort(keys);
    int packed = 0;
    for (int place = 0; place < keys.length; place++) {
      packed |= (int) (keys[place] & 15) << (4 * place);
    }
    return new Order(packed, keys.length);
  }

  private static long describe(@Nullable Answer answer) {
    if (answer == null) {
      return 0;
    }
    Start start = answer.start();
    return (long) start.describe() << 8 | answer.stored() << 1 | (answer.onRoll() ? 1 : 0);
  }
}
