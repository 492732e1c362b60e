package quarry.meta.faults.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Recorder;

/**
 * Issues credentials, uses them, revokes them, and goes on trying them at every node. Once {@code
 * revoke} has returned no write may be taken, and past the lag limit no read. The puts are left out
 * of the history, so one that takes effect unanswered is a change that no write accounts for.
 */
final class Revoker implements Actor, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int TRIES_PER_CREDENTIAL = 40;
  private static final String KEY = "revoked/key";

  private record Holder(String name, QuarryClient client, JsonTransport json) {}

  private record Revoked(Holder holder, long sinceUs) {}

  private final Target target;
  private final Path authority;
  private final String bucket;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final List<Holder> holders = new ArrayList<>();
  private final List<Revoked> revoked = new ArrayList<>();
  private @Nullable Holder next;
  private boolean served;
  private int triesLeft;

  Revoker(Target target, Path authority, String bucket, Recorder recorder, RandomGenerator random) {
    this.target = target;
    this.authority = authority;
    this.bucket = bucket;
    this.recorder = recorder;
    this.random = random;
  }

  @Override
  public void step() {
    Target.Node node = Keyspace.any(target.nodes(), random);
    if (triesLeft > 0) {
      triesLeft--;
      Revoked credential = random.nextBoolean() ? revoked.getLast() : Keyspace.any(revoked, random);
      tryRevoked(credential, node, random.nextBoolean(), random.nextBoolean());
    } else if (next == null) {
      next = issue(bucket + "-" + holders.size());
      served = false;
    } else if (!served) {
      served = reads(next, node, false) && reads(next, node, true);
    } else if (revoke(next)) {
      revoked.add(new Revoked(next, recorder.nowUs()));
      next = null;
      triesLeft = TRIES_PER_CREDENTIAL;
    }
  }

  /** Tries every way in once more, now that no load or fault hides an answer. */
  void finish() throws InterruptedException {
    Thread.sleep(2 * target.lagLimitMs());
    for (Target.Node node : revoked.isEmpty() ? List.<Target.Node>of() : target.nodes()) {
      for (boolean json : List.of(false, true)) {
        tryRevoked(revoked.getLast(), node, json, true);
        tryRevoked(revoked.getLast(), node, json, false);
      }
    }
    String problem = revoked.isEmpty() ? "none was served and then revoked" : "";
    recorder.record(new Event.Audit("revoking " + revoked.size() + " credentials", problem));
  }

  @Override
  public void close() {
    for (Holder holder : holders) {
      holder.client.close();
      holder.json.close();
    }
  }

  private void tryRevoked(Revoked credential, Target.Node node, boolean json, boolean mayRead) {
    long agoMs = (recorder.nowUs() - credential.sinceUs) / 1000;
    boolean read = mayRead && agoMs > target.lagLimitMs();
    Holder holder = credential.holder;
    boolean taken = read ? reads(holder, node, json) : writes(holder, node, json);
    String what =
        "a %s %s at %s by %s, revoked %d ms before"
            .formatted(
                json ? "JSON" : "native", read ? "read" : "put", node.id(), holder.name, agoMs);
    recorder.record(new Event.Audit(what, taken ? "it was served" : ""));
  }

  private boolean reads(Holder holder, Target.Node node, boolean json) {
    Map<String, Object> fields = Map.of("bucket", bucket, "maxKeys", 1);
    return succeeds(
        json
            ? () -> holder.json.post(node.address(), "list", fields, TIMEOUT)
            : () -> holder.client.at(node.address()).withoutRetries().stat(bucket, KEY));
  }

  private boolean writes(Holder holder, Target.Node node, boolean json) {
    Map<String, Object> fields = Map.of("bucket", bucket, "key", KEY, "size", 1, "etag", "e");
    return succeeds(
        json
            ? () -> holder.json.post(node.address(), "put", fields, TIMEOUT)
            : () -> holder.client.put(bucket, PutOp.of(KEY, 1, "e")));
  }

  private static boolean succeeds(Runnable call) {
    try {
      call.run();
      return true;
    } catch (QuarryException refused) {
      return false;
    }
  }

  private Holder issue(String name) {
    Output added =
        Output.of(List.of("credentials", "add", authority.toString(), name, "--role=write"));
    if (added.code() != 0) {
      throw new IllegalStateException(added.text());
    }
    Path folder = authority.resolve(name);
    try {
      QuarryClient client =
          QuarryClient.builder(target.seeds())
              .credentials(folder)
              .timeout(TIMEOUT)
              .ioThreads(1)
              .build();
      holders.add(new Holder(name, client, new JsonTransport(folder)));
      return holders.getLast();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean revoke(Holder holder) {
    String seeds = "--seeds=" + String.join(",", target.seeds());
    String admin = "--credentials=" + target.credentials();
    return Output.of(
                List.of("credentials", "revoke", authority.toString(), holder.name, seeds, admin))
            .code()
        == 0;
  }
}
