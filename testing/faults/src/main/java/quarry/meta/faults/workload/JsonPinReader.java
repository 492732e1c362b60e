package quarry.meta.faults.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;

/** Lists and scans a pin through one node's JSON API, and keeps the pin across faults. */
final class JsonPinReader implements Actor {
  private static final int STEPS_PER_PIN = 60;

  private final Caller caller;
  private final JsonApi api;
  private final Keyspace keyspace;
  private final RandomGenerator random;
  private String pin = "";
  private Freshness pinned = Freshness.DEFAULT;

  /** The caller must already read from the node. */
  JsonPinReader(Caller caller, JsonApi api, Keyspace keyspace, RandomGenerator random) {
    this.caller = caller;
    this.api = api;
    this.keyspace = keyspace;
    this.random = random;
  }

  @Override
  public void step() {
    Keyspace.Folder folder = keyspace.folder(random);
    if (pin.isEmpty() || random.nextInt(STEPS_PER_PIN) == 0) {
      renewPin();
    } else if (random.nextBoolean()) {
      caller.walk(
          keyspace.query(folder, random), pinned, 3, (query, token) -> api.list(query, token, pin));
    } else {
      caller.walk(
          Prober.all(folder, random.nextBoolean()),
          pinned,
          1,
          (query, _) -> api.scan(folder, query.fullRecords(), pin));
    }
  }

  private void renewPin() {
    Freshness freshness = Worker.anyFreshness(random);
    Caller.Result<String> opened =
        caller.record(
            () -> api.openPin(freshness),
            "",
            (call, _) -> new Event.Stat(call, freshness, "", List.of(), List.of()));
    if (opened.ok()) {
      String old = pin;
      pin = opened.value();
      pinned = Freshness.pinnedAt(opened.call().index());
      api.closePin(old);
    }
  }
}
