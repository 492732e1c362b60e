package quarry.meta.faults.check;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Matches the log with the writes, entry by entry. Where all match, the log is a serial order of
 * what clients asked for, with each answered write once and each unknown one at most once.
 */
final class Replay {
  /** Entries in which a write was answered, but the log does not bear the answer out. */
  final List<String> answersNotInLog = new ArrayList<>();

  /** Entries with a change that no write accounts for. */
  final List<String> changesWithoutWrite = new ArrayList<>();

  int unknownThatHappened;

  private record Folder(String bucket, String name) {
    static Folder of(String bucket, String key) {
      return new Folder(bucket, key.substring(0, key.indexOf('/') + 1));
    }

    static Folder of(Event.Write write) {
      return of(write.bucket(), write.steps().getFirst().key());
    }
  }

  private final Facts facts;
  private final Map<Folder, List<Event.Write>> unknown = new HashMap<>();

  /** From a time to the first entry with an answered write that began then or later. */
  private final TreeMap<Long, Long> firstIndexByStart = new TreeMap<>();

  Replay(Facts facts) {
    this.facts = facts;
    TreeMap<Long, List<Event.Write>> answered = new TreeMap<>();
    facts.log.entries().keySet().forEach(index -> answered.put(index, new ArrayList<>(2)));
    for (Event.Write write : facts.writes) {
      if (write.call().answered()) {
        answered.computeIfAbsent(write.call().index(), _ -> new ArrayList<>(2)).add(write);
      } else if (write.call().outcome() == ErrorCode.OUTCOME_UNKNOWN) {
        unknown.computeIfAbsent(Folder.of(write), _ -> new ArrayList<>()).add(write);
      }
    }
    answered.values().stream()
        .flatMap(List::stream)
        .map(Event.Write::call)
        .forEach(this::noteStart);
    facts.resends.forEach(this::allowNewVersion);
    answered.headMap(facts.log.end(), true).forEach(this::replayEntry);
  }

  private void noteStart(Call call) {
    if (firstIndexByStart.ceilingKey(call.startUs()) == null) {
      firstIndexByStart.put(call.startUs(), call.index());
    }
  }

  /**
   * The last entry in which a write with an unknown outcome may take effect. An S3 write has an
   * index if a resend of it succeeded there.
   */
  private long lastIndexOf(Event.Write write) {
    Call call = write.call();
    if (call.way().equals(Call.S3) && call.index() != 0) {
      return call.index();
    }
    Map.Entry<Long, Long> later =
        write.got504() ? firstIndexByStart.higherEntry(call.endUs()) : null;
    return later == null ? Long.MAX_VALUE : later.getValue();
  }

  /** A resent put may give its own data a new version. A resent delete must change nothing. */
  private void allowNewVersion(Event.Resend resend) {
    Step step = resend.steps().getFirst();
    Item item = step.item();
    if (item != null) {
      Call sent = resend.call();
      Call call =
          new Call(
              sent.client(),
              "",
              sent.startUs(),
              sent.endUs(),
              ErrorCode.OUTCOME_UNKNOWN,
              sent.index());
      List<Step> overItself = List.of(step.onlyIfMatch(item.etag()));
      Event.Write write =
          new Event.Write(call, resend.bucket(), overItself, 0, null, false, resend.by());
      unknown.computeIfAbsent(Folder.of(write), _ -> new ArrayList<>()).add(write);
    }
  }

  private void replayEntry(long index, List<Event.Write> answered) {
    Map<Folder, List<Change>> changes =
        facts.log.entries().getOrDefault(index, List.of()).stream()
            .collect(groupingBy(change -> Folder.of(change.bucket(), change.key())));
    Map<Folder, List<Event.Write>> writes = answered.stream().collect(groupingBy(Folder::of));
    Set<Folder> folders = new HashSet<>(changes.keySet());
    folders.addAll(writes.keySet());
    for (Folder folder : folders) {
      replayFolder(
          index,
          folder,
          changes.getOrDefault(folder, List.of()),
          writes.getOrDefault(folder, List.of()));
    }
  }

  private void replayFolder(
      long index, Folder folder, List<Change> changes, List<Event.Write> answered) {
    Rules.Objects before = key -> Optional.ofNullable(facts.log.get(folder.bucket, key, index - 1));
    if (new EntrySearch(before, changes, answered, List.of()).run()) {
      return;
    }
    List<Event.Write> unspent = unknown.computeIfAbsent(folder, _ -> new ArrayList<>());
    List<Event.Write> begun =
        unspent.stream()
            .filter(w -> facts.frontier.before(w.call().startUs()) < index)
            .filter(w -> index <= lastIndexOf(w))
            // Where two explain a change alike, spend the one that could not explain a later one.
            .sorted(Comparator.comparingLong(this::lastIndexOf))
            .toList();
    EntrySearch search = new EntrySearch(before, changes, answered, begun);
    if (search.run()) {
      int count = unspent.size();
      unspent.removeAll(search.chosen());
      unknownThatHappened += count - unspent.size();
    } else {
      (search.changesExplained() ? answersNotInLog : changesWithoutWrite)
          .add(
              "at index %d the log has %s, and clients were told %s"
                  .formatted(index, changes, answered));
    }
  }
}
