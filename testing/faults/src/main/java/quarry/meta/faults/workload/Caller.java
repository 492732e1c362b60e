package quarry.meta.faults.workload;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.Indexed;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;

/** Makes one session's calls, one at a time, and records each. */
final class Caller {
  /** How a call ended, and its value or a stand-in. */
  record Result<T>(Call call, T value) {
    boolean ok() {
      return call.outcome() == ErrorCode.OK;
    }
  }

  private final String name;
  private final Api api;
  private final Recorder recorder;
  private final @Nullable String by;
  private String nodeId = "";

  /**
   * @param by as in {@link Event.Write}
   */
  Caller(String name, @Nullable String by, Api api, Recorder recorder) {
    this.by = by;
    this.name = name;
    this.api = api;
    this.recorder = recorder;
  }

  /** With null, the library chooses. */
  void readFrom(Target.@Nullable Node node) {
    nodeId = node == null ? "" : node.id();
    api.readFrom(node == null ? "" : node.address());
  }

  Result<Api.Written> write(String bucket, List<Step> wanted, boolean returnPrevious) {
    List<Step> steps = api.narrowSteps(wanted);
    AtomicBoolean got504 = new AtomicBoolean();
    return record(
        () -> {
          try {
            return api.write(bucket, steps, returnPrevious);
          } catch (OutcomeUnknownException e) {
            got504.set(JsonTransport.GATEWAY_TIMEOUT.equals(e.getMessage()));
            throw e;
          }
        },
        new Api.Written(0, null),
        (call, written) ->
            new Event.Write(
                call, bucket, steps, written.version(), written.displaced(), got504.get(), by));
  }

  Result<List<Item>> stat(String bucket, List<String> wantedKeys, Freshness wanted) {
    List<String> keys = api.narrowKeys(wantedKeys);
    Freshness freshness = api.narrow(wanted);
    return record(
        () -> api.stat(bucket, keys, freshness),
        List.<Item>of(),
        (call, found) -> new Event.Stat(call, freshness, bucket, keys, found));
  }

  /** Returns whether the listing ended within so many pages. */
  boolean list(Query query, Freshness wanted, int maxPages) {
    Freshness freshness = api.narrow(wanted);
    return walk(query, freshness, maxPages, (rest, token) -> api.list(rest, token, freshness));
  }

  /** As {@link #list}, with pages from elsewhere. */
  boolean walk(
      Query query,
      Freshness freshness,
      int maxPages,
      BiFunction<Query, String, Indexed<Api.Page>> pages) {
    Query rest = query;
    String token = "";
    for (int count = 0; count < maxPages; count++) {
      Result<Api.Page> page = page(rest, token, freshness, pages);
      Listed listed = page.value.listed();
      if (!listed.more()) {
        return page.ok();
      }
      String key = listed.items().isEmpty() ? rest.after() : listed.items().getLast().key();
      String prefix = listed.prefixes().isEmpty() ? "" : listed.prefixes().getLast();
      rest = rest.after(key.compareTo(prefix) > 0 ? key : prefix);
      token = page.value.token();
    }
    return false;
  }

  <T> Result<T> record(Supplier<Indexed<T>> action, T otherwise, BiFunction<Call, T, Event> event) {
    long startUs = recorder.nowUs();
    Indexed<T> answer;
    ErrorCode outcome = ErrorCode.OK;
    try {
      answer = action.get();
    } catch (QuarryException e) {
      answer = new Indexed<>(e.index(), otherwise);
      outcome = e.code();
    } catch (RetryingApi.WrittenBy e) {
      answer = new Indexed<>(e.index, otherwise);
      outcome = ErrorCode.OUTCOME_UNKNOWN;
    }
    Call call = new Call(name, nodeId, startUs, recorder.nowUs(), outcome, answer.index());
    recorder.record(event.apply(call, answer.value()));
    return new Result<>(call, answer.value());
  }

  private Result<Api.Page> page(
      Query query,
      String token,
      Freshness freshness,
      BiFunction<Query, String, Indexed<Api.Page>> pages) {
    return record(
        () -> pages.apply(query, token),
        new Api.Page(Listed.NOTHING, ""),
        (call, page) -> new Event.Page(call, freshness, query, page.listed()));
  }
}
