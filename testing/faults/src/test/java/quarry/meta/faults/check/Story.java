package quarry.meta.faults.check;

import static quarry.meta.protocol.wire.ErrorCode.OK;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Change;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/** Builds a small history, in which each call ends before the next begins unless told otherwise. */
final class Story {
  static final String BUCKET = "b";
  static final String NODE = "listener-1";
  private static final long END_INDEX = 100;

  final List<Change> log = new ArrayList<>();
  long nowUs = 1;
  String client = "java-1";
  boolean concurrent;
  @Nullable String by;
  private final List<Event> events = new ArrayList<>();
  private final Map<String, Item> objects = new HashMap<>();

  static Item item(String key, String etag, long version) {
    return new Item(key, etag, 10, "STANDARD", "", version);
  }

  Call call(ErrorCode outcome, long index) {
    Call call = new Call(client, NODE, nowUs, nowUs + 10, outcome, index);
    nowUs += concurrent ? 0 : 20;
    return call;
  }

  void add(Event event) {
    events.add(event);
  }

  /** A put that is acknowledged and logged. */
  void put(long index, Item item) {
    write(OK, index, item.version(), Step.put(item));
    logged(index, item.key(), item);
  }

  void write(ErrorCode outcome, long index, long version, Step... steps) {
    add(new Event.Write(call(outcome, index), BUCKET, List.of(steps), version, null, false, by));
  }

  /** A write that succeeded, and was told what it displaced. */
  void displacing(long index, long version, Step step, Item... displaced) {
    add(
        new Event.Write(
            call(OK, index), BUCKET, List.of(step), version, List.of(displaced), false, by));
  }

  void got504(Step step) {
    add(
        new Event.Write(
            call(ErrorCode.OUTCOME_UNKNOWN, 0), BUCKET, List.of(step), 0, null, true, by));
  }

  void logged(long index, String key, @Nullable Item after) {
    logged(index, key, after, by, null);
  }

  void logged(
      long index,
      String key,
      @Nullable Item after,
      @Nullable String author,
      @Nullable String movedTo) {
    Item before = after == null ? objects.remove(key) : objects.put(key, after);
    log.add(new Change(index, 100 * index, BUCKET, key, before, after, author, movedTo));
  }

  void stat(Freshness freshness, long index, String key, Item... found) {
    add(new Event.Stat(call(OK, index), freshness, BUCKET, List.of(key), List.of(found)));
  }

  /** The whole history, with the log read to its end and the cluster well. */
  List<Event> events() {
    List<Event> all = new ArrayList<>(List.of(new Event.Start(Event.Start.FORMAT, 0, 0, 2000)));
    Call witness = new Call("java-0", "", 0, Long.MAX_VALUE / 2, OK, END_INDEX);
    all.add(new Event.Changes(witness, 0, END_INDEX, log));
    all.addAll(events);
    all.add(new Event.Recovery(nowUs, nowUs, ""));
    return all;
  }

  /** The first word of each checker that objects. */
  List<String> broken() throws IOException {
    return new Report(events()::forEach)
        .verdicts().stream()
            .filter(verdict -> verdict.violations() > 0)
            .map(verdict -> verdict.name().replaceFirst(" .*", ""))
            .toList();
  }
}
