package quarry.meta.faults.workload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.client.UnavailableException;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Recorder;
import quarry.meta.launcher.ClusterFile.S3Credentials;
import quarry.meta.protocol.FormatLevel;

/** All the clients of one run. They work from {@link #start} until {@link #finish}. */
public final class Workload implements AutoCloseable {
  /** For each timeout, so many workers of each of the five sorts. */
  private static final int WORKERS_PER_SORT = 3;

  private static final int SORTS = 5;

  /** Short ones give unknown outcomes and late reads of a paused node. Long ones give retries. */
  private static final List<Duration> TIMEOUTS =
      List.of(
          Duration.ofMillis(150),
          Duration.ofMillis(600),
          Duration.ofSeconds(2),
          Duration.ofSeconds(8));

  private static final Duration PROBE_PERIOD = Duration.ofMillis(40);
  private static final Duration HTTP_PROBE_PERIOD = Duration.ofMillis(100);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(400);
  private static final Duration WITNESS_PERIOD = Duration.ofMillis(30);
  private static final Duration VIEW_PERIOD = Duration.ofMillis(50);
  private static final Duration PERIODS_PERIOD = Duration.ofMillis(250);

  /** Each export starts a JVM. */
  private static final Duration EXPORT_PERIOD = Duration.ofSeconds(6);

  /** For the clients of the wide bucket, whose requests and answers are much larger. */
  private static final Duration WIDE_WRITE_PERIOD = Duration.ofMillis(80);

  private static final Duration WIDE_READ_PERIOD = Duration.ofMillis(15);
  private static final Duration WIDE_PIN_PERIOD = Duration.ofMillis(600);

  private static final int MAX_UNWITNESSED = 8;
  private static final int CROWD = 600;
  private static final int FULL_PAGE = 1000;

  private final Target target;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Keyspace keyspace;
  private final @Nullable WideKeyspace wide;
  private final List<String> buckets;
  private final Crew traffic = new Crew();
  private final Crew witnesses = new Crew();
  private final QuarryClient client;

  /** Has connections of its own, so that what befalls the other's does not hold it up. */
  private final QuarryClient direct;

  private final String credential;
  private final JsonTransport json;
  private final Http2Client http2 = new Http2Client();

  /** Over HTTP/1.1 and HTTP/2. Empty if the run leaves S3 out. */
  private final List<S3Transport> s3;

  private final ChangeReader changes;
  private final Witness witness;
  private final @Nullable ViewReader views;
  private final @Nullable PeriodReader periods;
  private final @Nullable Auditor auditor;
  private @Nullable Revoker revoker;
  private @Nullable Tenant tenant;
  private final List<Chore> chores = new ArrayList<>();
  private int callers;

  /** Makes the run's buckets, among them a {@link WideKeyspace} if the run is large. */
  public Workload(Target target, Recorder recorder, long seed, boolean large)
      throws IOException, SQLException {
    this.target = target;
    this.recorder = recorder;
    random = new SplittableRandom(seed);
    String runId = UUID.randomUUID().toString().substring(0, 8);
    keyspace = new Keyspace(runId);
    wide = large ? new WideKeyspace(runId) : null;
    List<Keyspace> keyspaces = wide == null ? List.of(keyspace) : List.of(keyspace, wide);
    buckets = keyspaces.stream().flatMap(each -> each.buckets.stream()).toList();
    client = target.connect();
    direct = target.connect();
    credential = target.credentialName();
    json = new JsonTransport(target.credentials());
    S3Credentials keys = target.s3Keys();
    s3 =
        keys == null
            ? List.of()
            : List.of(new S3Transport(S3Transport.http1(json), keys), new S3Transport(http2, keys));
    changes = new ChangeReader(client.clusterId(), buckets);
    witness = new Witness(changes, client.readIndex());
    recorder.start(witness.cursor(), target.lagLimitMs());
    buckets.forEach(client.withTimeout(Duration.ofMinutes(1))::createBucket);
    String database = target.ledgerview();
    views =
        database == null
            ? null
            : new ViewReader(database, target.inventory(), keyspaces, recorder, random.split());
    periods =
        database == null ? null : new PeriodReader(database, buckets, recorder, witness.cursor());
    Path archive = target.archive();
    auditor =
        archive == null
            ? null
            : new Auditor(
                target,
                archive,
                buckets,
                client.readIndex(),
                client.newSession(),
                recorder,
                random.split());
  }

  /** Fills the buckets, and then starts about so many operations a second. */
  public void start(int rate) throws InterruptedException {
    startWitnesses();
    fill();
    if (wide != null) {
      startWide(wide);
    }
    int workers = TIMEOUTS.size() * WORKERS_PER_SORT * SORTS;
    Duration period = Duration.ofSeconds(workers).dividedBy(rate);
    for (Duration timeout : TIMEOUTS) {
      for (int each = 0; each < WORKERS_PER_SORT; each++) {
        traffic.start(worker(session(client, timeout), 70, List.of()), period);
        traffic.start(worker(session(client, timeout), 40, target.nodes()), period);
        traffic.start(worker(session(client, timeout), 0, List.of()), period);
        traffic.start(worker(session(client, timeout), 0, target.nodes()), period);
        traffic.start(worker(new JsonApi(json, timeout), 40, target.nodes()), period);
      }
      for (S3Transport each : s3) {
        traffic.start(worker(new S3Api(each, timeout), 40, target.nodes()), period);
      }
      Api named = new NamedWriter(client.newSession().withTimeout(timeout), "writer-" + callers);
      traffic.start(worker(named, 100, List.of()), period);
    }
    boolean upgraded = target.nodes().stream().anyMatch(this::reportsNewestLevel);
    target.nodes().forEach(node -> startProbers(node, upgraded));
    if (upgraded) {
      TIMEOUTS.forEach(this::startRetrying);
    }
    target.nodes().forEach(this::startPrefixReaders);
    Session session = client.newSession();
    traffic.start(
        new Follower(caller(new NativeApi(session)), session, changes, witness, random.split()),
        PROBE_PERIOD);
    if (views != null) {
      traffic.start(views, VIEW_PERIOD);
    }
    if (periods != null) {
      traffic.start(periods, PERIODS_PERIOD);
    }
    if (auditor != null) {
      traffic.start(auditor, EXPORT_PERIOD);
      traffic.start(auditor.pins(), PinWatcher.PERIOD);
      Path archive = requireNonNull(target.archive());
      for (Target.Node node : target.nodes()) {
        traffic.start(
            new GapWatcher(archive, auditor.pins().gaps, node, client.newSession(), recorder),
            GapWatcher.PERIOD);
      }
    }
    startPatientWriter();
  }

  /** It shares its client with the readers, whose troubles must not become its own. */
  private void startPatientWriter() {
    Api api = session(client, Call.PATIENT_TIMEOUT);
    Caller caller = new Caller(Call.PATIENT_WRITER, author(api), api, recorder);
    Worker.Habits habits = new Worker.Habits(100, List.of(), MAX_UNWITNESSED);
    traffic.start(new Worker(caller, habits, keyspace, witness, random.split()), HTTP_PROBE_PERIOD);
  }

  /** Adds a client that issues and revokes credentials, in the folder that {@code init} made. */
  public void startRevoking(Path authority) {
    revoker = new Revoker(target, authority, buckets.getFirst(), recorder, random.split());
    traffic.start(revoker, PROBE_PERIOD);
  }

  /** Adds a tenant, and rotates the root secret in the folder that {@code init} made. */
  public void startRotating(Path authority) throws IOException {
    tenant = new Tenant(new Desk(target, buckets, recorder, authority, random.split()), json);
    traffic.start(tenant, PROBE_PERIOD);
  }

  /** Adds operators' work, on a cluster with an archive and a mirror. It needs a new folder. */
  public void startOperators(Path folder) throws IOException {
    PeriodReader closed = requireNonNull(periods);
    Supplier<Desk> desk = () -> new Desk(target, buckets, recorder, folder, random.split());
    chores.add(new Backups(desk.get(), client.newSession()));
    chores.add(new Imports(desk.get(), client.newSession(), witness));
    chores.add(new ArchiveCopies(desk.get(), requireNonNull(auditor), client.readIndex()));
    if (!requireNonNull(target.ledgerview()).startsWith("jdbc:")) {
      chores.add(new MirrorCopies(desk.get(), closed));
    }
    chores.add(new Bills(desk.get(), closed));
    chores.forEach(chore -> traffic.start(chore, Chore.PERIOD));
  }

  /** Adds clients that make, mark, limit and delete buckets. Needs format level 4. */
  public void startBucketRaces() {
    traffic.start(
        new BucketRaces(target, buckets.getFirst(), client, s3, witness, recorder, random.split()),
        BucketRaces.PERIOD);
    traffic.start(
        new QuotaRaces(buckets.getFirst(), client, recorder, random.split()), QuotaRaces.PERIOD);
    traffic.start(
        new BlobRaces(buckets.getFirst(), client, recorder, random.split()), BlobRaces.PERIOD);
    traffic.start(
        new VersionRaces(buckets.getFirst(), client, recorder, random.split()),
        VersionRaces.PERIOD);
  }

  /** Adds hundreds of workers that never rest, until the crew is stopped. */
  public Crew startCrowd() {
    Crew crowd = new Crew();
    Worker.Habits habits = new Worker.Habits(30, List.of(), 1);
    for (int each = 0; each < CROWD; each++) {
      Caller caller = caller(session(client, Keyspace.any(TIMEOUTS.subList(0, 3), random)));
      crowd.start(
          new Worker(caller, habits, keyspace, witness, random.split()), Duration.ofMillis(1));
    }
    return crowd;
  }

  /** Stops the traffic, and reads what every node and view ends with. */
  public void finish() throws IOException, InterruptedException {
    traffic.stop();
    if (revoker != null) {
      revoker.finish();
    }
    if (tenant != null) {
      tenant.finish();
    }
    List<Target.Node> unread = new ArrayList<>(target.nodes());
    Patience.await(
        recorder,
        () -> {
          unread.removeIf(this::readAll);
          return unread.stream().map(node -> node.id() + " does not list its objects").toList();
        });
    long last = recorder.highestIndex();
    Patience.await(recorder, () -> behind(last));
    if (periods != null) {
      Patience.await(
          recorder,
          () ->
              periods.readAll() >= last ? List.of() : List.of("billing is short of index " + last));
    }
    if (auditor != null) {
      auditor.finish();
    }
    for (Chore chore : chores) {
      chore.finish();
    }
    // Others may be writing, and a view may have got ahead of the witness.
    Patience.await(
        recorder,
        () -> witness.await(recorder.highestIndex()) ? List.of() : List.of("the log is unread"));
    witnesses.stop();
  }

  /** Says which of the change stream, the views and the archive have not reached an index. */
  public List<String> behind(long index) throws InterruptedException {
    List<String> late = new ArrayList<>();
    if (!witness.await(index)) {
      late.add("the change stream is short of index " + index);
    }
    if (views != null) {
      views
          .sampleAll()
          .forEach(
              (view, reached) -> {
                if (reached < index) {
                  late.add(
                      "Ledgerview's %s is at %d, short of index %d"
                          .formatted(view, reached, index));
                }
              });
    }
    if (auditor != null && !auditor.hasReached(index)) {
      late.add("the archive is short of index " + index);
    }
    return late;
  }

  /** Lists every object on a node, and returns whether it answered. */
  private boolean readAll(Target.Node node) {
    Caller caller = caller(session(direct, TIMEOUTS.getLast()));
    caller.readFrom(node);
    // Silence passes for a refusal, so each version of HTTP must be seen to work.
    Query first = new Query(buckets.getFirst(), "", "", "", FULL_PAGE, false);
    return s3.stream()
            .map(each -> callerAt(node, new S3Api(each, TIMEOUTS.getLast())))
            .allMatch(http -> http.list(first, Freshness.DEFAULT, FULL_PAGE))
        && buckets.stream()
            .map(bucket -> new Query(bucket, "", "", "", FULL_PAGE, true))
            .allMatch(all -> caller.list(all, Freshness.DEFAULT, FULL_PAGE));
  }

  @Override
  public void close() throws SQLException {
    try (client;
        direct;
        json;
        http2;
        views;
        periods;
        Revoker _ = revoker;
        Tenant _ = tenant) {
      traffic.stop();
      witnesses.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void startWitnesses() {
    Session any = direct.withTimeout(Duration.ofSeconds(2));
    List<Session> sources =
        target.witnesses().isEmpty()
            ? List.of(any, any)
            : target.witnesses().stream().map(node -> any.at(node).withoutRetries()).toList();
    for (Session source : sources) {
      witnesses.start(witness.reader(caller(new NativeApi(source)), source), WITNESS_PERIOD);
    }
  }

  private void fill() throws InterruptedException {
    Crew fillers = new Crew();
    AtomicInteger next = new AtomicInteger();
    for (int each = 0; each < WORKERS_PER_SORT * SORTS; each++) {
      Worker worker = worker(session(client, TIMEOUTS.getLast()), 100, List.of());
      Actor filler =
          () -> {
            int folder = next.getAndIncrement();
            if (folder < keyspace.folders.size()) {
              worker.fill(keyspace.folders.get(folder));
            }
          };
      fillers.start(filler, Duration.ofMillis(1));
    }
    while (next.get() < keyspace.folders.size()) {
      Thread.sleep(PROBE_PERIOD);
    }
    fillers.stop();
  }

  private boolean reportsNewestLevel(Target.Node node) {
    try {
      return client.admin().status(node.address()).getFormatLevel() >= FormatLevel.NEWEST;
    } catch (UnavailableException down) {
      return false;
    }
  }

  private void startRetrying(Duration timeout) {
    List<HttpApi> apis = new ArrayList<>(List.of(new JsonApi(json, timeout)));
    s3.forEach(each -> apis.add(new S3Api(each, timeout)));
    for (HttpApi api : apis) {
      Api retrying =
          new RetryingApi(
              api, author(api), client::birthToken, target.nodes(), recorder, random.split());
      traffic.start(worker(retrying, 70, target.nodes()), HTTP_PROBE_PERIOD);
    }
  }

  private void startProbers(Target.Node node, boolean upgraded) {
    traffic.start(worker(session(direct, PROBE_TIMEOUT), 0, List.of(node)), PROBE_PERIOD);
    traffic.start(prober(keyspace, node), PROBE_PERIOD);
    String bucket = buckets.getFirst();
    NativeApi wire = session(direct, PROBE_TIMEOUT);
    JsonApi http = new JsonApi(json, PROBE_TIMEOUT);
    traffic.start(
        Tour.of(callerAt(node, wire), wire, upgraded, bucket, witness, random.split()),
        PROBE_PERIOD);
    traffic.start(
        Tour.of(callerAt(node, http), http, upgraded, bucket, witness, random.split()),
        PROBE_PERIOD);
    JsonApi pins = new JsonApi(json, PROBE_TIMEOUT);
    traffic.start(
        new JsonPinReader(callerAt(node, pins), pins, keyspace, random.split()), HTTP_PROBE_PERIOD);
    for (S3Transport each : s3) {
      traffic.start(worker(new S3Api(each, PROBE_TIMEOUT), 0, List.of(node)), HTTP_PROBE_PERIOD);
    }
  }

  private void startWide(WideKeyspace keys) throws InterruptedException {
    Caller job = caller(session(client, TIMEOUTS.getLast()));
    Sweeper sweeper = new Sweeper(job, keys, witness, recorder, random.split());
    sweeper.fillAll();
    traffic.start(sweeper, Duration.ofMillis(1));
    Worker.Habits writing = new Worker.Habits(70, target.nodes(), 1);
    for (Duration timeout : TIMEOUTS) {
      for (Api api :
          List.of(session(client, timeout), session(client, timeout), new JsonApi(json, timeout))) {
        traffic.start(worker(api, writing, keys), WIDE_WRITE_PERIOD);
      }
    }
    for (Target.Node node : target.nodes()) {
      Worker.Habits reading = new Worker.Habits(0, List.of(node), 1);
      traffic.start(worker(session(direct, PROBE_TIMEOUT), reading, keys), WIDE_READ_PERIOD);
      traffic.start(prober(keys, node), WIDE_PIN_PERIOD);
    }
  }

  private void startPrefixReaders(Target.Node node) {
    traffic.start(prefixReader(keyspace, node), PROBE_PERIOD);
    if (wide != null) {
      traffic.start(prefixReader(wide, node), WIDE_PIN_PERIOD);
    }
  }

  private PrefixReader prefixReader(Keyspace keys, Target.Node node) {
    NativeApi api = session(direct, PROBE_TIMEOUT);
    return new PrefixReader(
        callerAt(node, api), api, keys, changes, witness.cursor(), random.split());
  }

  private Prober prober(Keyspace keys, Target.Node node) {
    NativeApi api = session(direct, PROBE_TIMEOUT);
    return new Prober(callerAt(node, api), api, keys, changes, witness.cursor(), random.split());
  }

  private Caller callerAt(Target.Node node, Api api) {
    Caller caller = caller(api);
    caller.readFrom(node);
    return caller;
  }

  private Worker worker(Api api, int writePercent, List<Target.Node> nodes) {
    return worker(api, new Worker.Habits(writePercent, nodes, MAX_UNWITNESSED), keyspace);
  }

  private Worker worker(Api api, Worker.Habits habits, Keyspace keys) {
    return new Worker(caller(api), habits, keys, witness, random.split());
  }

  private Caller caller(Api api) {
    Api inner = api instanceof RetryingApi retrying ? retrying.api : api;
    String way = inner instanceof S3Api ? Call.S3 : inner instanceof JsonApi ? "json" : Call.JAVA;
    String name = way + "-" + ++callers;
    return new Caller(name, author(inner), api, recorder);
  }

  private String author(Api api) {
    if (api instanceof NamedWriter writer && credential.isEmpty()) {
      return writer.name;
    }
    return api instanceof JsonApi ? json.author(credential) : credential;
  }

  private static NativeApi session(QuarryClient on, Duration timeout) {
    return new NativeApi(on.newSession().withTimeout(timeout));
  }
}
