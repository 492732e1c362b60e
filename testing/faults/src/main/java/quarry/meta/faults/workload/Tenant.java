package quarry.meta.faults.workload;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Event;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * A credential that is limited to one bucket, and is tried at every node while the root secret is
 * rotated with a long overlap. Each rotation ends the overlap of the one before.
 */
final class Tenant implements Actor, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Longer than any client waits, so that no call in flight has a token two rotations old. */
  private static final Duration ROTATION_PERIOD = Duration.ofSeconds(12);

  /** One read, and whether it must be served or denied. */
  private record Probe(String what, boolean isEntitled, Runnable read) {}

  private final Desk desk;
  private final JsonTransport workload;
  private final String bucket;
  private final Path credentials;
  private final QuarryClient client;

  /** One for each token that it has had, newest first. */
  private final List<JsonTransport> tokens = new ArrayList<>();

  private long rotatedUs;

  /** If not, the cluster may have logged a secret that the folders do not have. */
  private boolean isRotationDone = true;

  /**
   * @param desk has the folder that {@code init} made
   * @param workload the other clients' transport, whose token is kept current
   */
  Tenant(Desk desk, JsonTransport workload) throws IOException {
    this.desk = desk;
    this.workload = workload;
    bucket = desk.buckets().getFirst();
    String name = bucket + "-tenant";
    String authority = desk.folder().toString();
    Output added =
        Output.of(
            List.of("credentials", "add", authority, name, "--role=read", "--bucket=" + bucket));
    if (added.code() != 0) {
      throw new IOException(added.text());
    }
    credentials = desk.folder().resolve(name);
    client =
        QuarryClient.builder(desk.target().seeds())
            .credentials(credentials)
            .timeout(TIMEOUT)
            .ioThreads(1)
            .build();
    tokens.add(new JsonTransport(credentials));
    rotatedUs = desk.recorder().nowUs();
  }

  /** Whether a read may end so. Among faults, any may be refused or go unanswered. */
  static boolean isAllowed(ErrorCode outcome, boolean isEntitled, boolean isAmongFaults) {
    return outcome == (isEntitled ? ErrorCode.OK : ErrorCode.ACCESS_DENIED)
        || (isAmongFaults
            && (outcome == ErrorCode.UNAVAILABLE || outcome == ErrorCode.OUTCOME_UNKNOWN));
  }

  @Override
  public void step() {
    if (sinceRotation().compareTo(ROTATION_PERIOD) > 0) {
      rotate();
    }
    Target.Node node = Keyspace.any(desk.target().nodes(), desk.random());
    String problem = problem(Keyspace.any(probes(node), desk.random()), true);
    desk.recorder().record(new Event.Audit("a tenant at " + node.id(), problem));
  }

  /** Requires every answer from every node, now that no load or fault hides one. */
  void finish() throws IOException, InterruptedException {
    Thread.sleep(2 * desk.target().lagLimitMs());
    for (Target.Node node : desk.target().nodes()) {
      Patience.await(
          desk.recorder(),
          () ->
              probes(node).stream()
                  .map(probe -> problem(probe, false))
                  .filter(problem -> !problem.isEmpty())
                  .map(problem -> "a tenant at " + node.id() + ": " + problem)
                  .toList());
    }
    String problem = tokens.size() > 2 ? "" : "too few succeeded to end a token";
    desk.recorder().record(new Event.Audit(tokens.size() - 1 + " rotations", problem));
  }

  @Override
  public void close() {
    client.close();
    tokens.forEach(JsonTransport::close);
  }

  private List<Probe> probes(Target.Node node) {
    Session session = client.at(node.address()).withoutRetries();
    String other = desk.buckets().getLast();
    List<Probe> probes = new ArrayList<>();
    probes.add(new Probe("its bucket", true, () -> session.stat(bucket, "key")));
    probes.add(new Probe("another bucket", false, () -> session.stat(other, "key")));
    probes.add(new Probe("the list of buckets", true, () -> listBuckets(session)));
    probes.add(new Probe("its token", true, list(0, node, bucket)));
    probes.add(new Probe("its token on another bucket", false, list(0, node, other)));
    if (tokens.size() > 1 && isRotationDone) {
      probes.add(new Probe("its token in the overlap", true, list(1, node, bucket)));
    }
    if (tokens.size() > 2 && sinceRotation().toMillis() > desk.target().lagLimitMs()) {
      probes.add(new Probe("its ended token", false, list(2, node, bucket)));
    }
    return probes;
  }

  private Runnable list(int age, Target.Node node, String name) {
    Map<String, Object> fields = Map.of("bucket", name, "maxKeys", 1);
    return () -> tokens.get(age).post(node.address(), "list", fields, TIMEOUT);
  }

  private void listBuckets(Session session) {
    List<String> names = session.listBuckets("").stream().map(BucketInfo::name).toList();
    String problem = names.equals(List.of(bucket)) ? "" : "it has " + names;
    desk.recorder().record(new Event.Audit("a tenant's list of buckets", problem));
  }

  private static String problem(Probe probe, boolean isAmongFaults) {
    ErrorCode outcome = ErrorCode.OK;
    try {
      probe.read.run();
    } catch (QuarryException e) {
      outcome = e.code();
    }
    return isAllowed(outcome, probe.isEntitled, isAmongFaults)
        ? ""
        : probe.what + " got " + outcome;
  }

  private void rotate() {
    String authority = desk.folder().toString();
    String admin = "--credentials=" + desk.target().credentials();
    List<String> command =
        List.of("credentials", "rotate", authority, "--overlap=1h", desk.seeds(), admin);
    isRotationDone = Output.of(command).code() == 0;
    rotatedUs = desk.recorder().nowUs();
    try {
      boolean isNew = workload.reloadToken();
      if (isNew) {
        tokens.addFirst(new JsonTransport(credentials));
      }
      String problem = isNew || !isRotationDone ? "" : "it left the old token";
      desk.recorder().record(new Event.Audit("credentials rotate", problem));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Duration sinceRotation() {
    return Duration.ofNanos(1000 * (desk.recorder().nowUs() - rotatedUs));
  }
}
