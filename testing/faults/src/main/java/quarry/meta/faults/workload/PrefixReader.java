package quarry.meta.faults.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import quarry.meta.client.Indexed;
import quarry.meta.client.Session;
import quarry.meta.client.Summary;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.Summed.Totals;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;

/** Asks one node for summaries, globs and the changes under a prefix. */
final class PrefixReader implements Actor {
  private static final int MAX_ENTRIES_BACK = 20;

  /** What follows a folder's name, as a glob and as the regular expression that means the same. */
  private record Ending(String glob, String regex) {}

  private static final List<Ending> ENDINGS =
      List.of(
          new Ending("*", "[^/]*"),
          new Ending("**[x7]", ".*[x7]"),
          new Ending("?/*", "[^/]/[^/]*"),
          new Ending("[!a]*0", "[^a/][^/]*0"),
          new Ending("{a,b,e/**}", "(a|b|e/.*)"));

  private final Caller caller;
  private final NativeApi api;
  private final Keyspace keyspace;
  private final ChangeReader changes;
  private final long firstIndex;
  private final RandomGenerator random;

  /** The caller must already read from the node. */
  PrefixReader(
      Caller caller,
      NativeApi api,
      Keyspace keyspace,
      ChangeReader changes,
      long firstIndex,
      RandomGenerator random) {
    this.caller = caller;
    this.api = api;
    this.keyspace = keyspace;
    this.changes = changes;
    this.firstIndex = firstIndex;
    this.random = random;
  }

  @Override
  public void step() {
    Keyspace.Folder folder = keyspace.folder(random);
    String key = keyspace.keys(folder, 1, random).getFirst();
    // Without its slash, a folder's name covers other folders too.
    int whole = folder.name().length();
    String prefix = key.substring(0, random.nextInt(whole - 1, whole + 2));
    switch (random.nextInt(3)) {
      case 0 -> summarize(folder.bucket(), prefix, Worker.anyFreshness(random));
      case 1 -> match(folder, random.nextBoolean() ? key : "", Worker.anyFreshness(random));
      default -> {
        Session session = api.reads(Freshness.DEFAULT);
        long after = Math.max(firstIndex, session.index() - random.nextInt(MAX_ENTRIES_BACK));
        changes.readUnder(caller, session, after, folder.bucket(), prefix);
      }
    }
  }

  private void summarize(String bucket, String prefix, Freshness freshness) {
    caller.record(
        () -> {
          Summary sum = api.reads(freshness).summarize(bucket, prefix);
          return new Indexed<>(
              sum.index(), new Totals(sum.objects(), sum.bytes().longValueExact(), sum.folders()));
        },
        new Totals(0, 0, 0),
        (call, totals) -> new Event.Summed(call, freshness, bucket, prefix, totals));
  }

  /** The listing names no prefix, so the node must jump to the folder. */
  private void match(Keyspace.Folder folder, String after, Freshness freshness) {
    Ending ending = Keyspace.any(ENDINGS, random);
    int maxKeys = random.nextInt(1, 10);
    Query sent = new Query(folder.bucket(), "", "", after, maxKeys, false);
    Query meant = new Query(folder.bucket(), folder.name(), "", after, maxKeys, false);
    caller.record(
        () -> {
          var list = NativeApi.query(sent, "").glob(folder.name() + ending.glob);
          Indexed<Api.Page> page = NativeApi.page(api.reads(freshness).list(list));
          return new Indexed<>(page.index(), page.value().listed());
        },
        Listed.NOTHING,
        (call, listed) -> new Event.Matches(call, freshness, meant, ending.regex, listed));
  }
}
