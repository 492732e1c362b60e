import io.netty.handler.ssl.SslContextBuilder;
import quarry.meta.bench.Steps;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.data.Records;
import quarry.meta.bench.load.Plan;
import quarry.meta.bench.load.Run;
import quarry.meta.bench.load.Sender;
import quarry.meta.bench.load.Sessions;
import quarry.meta.bench.load.Workload;
import quarry.meta.bench.lone.Endpoint;
import quarry.meta.bench.lone.LoneReaders;
import quarry.meta.bench.report.Report;

/*
 * The generator of 'quarry-meta bench --protocol lone --steady --steps --json', for PostgreSQL.
 *
 *   Load.java KEYS       prints the mix's keys for COPY
 *   Load.java KEYS PRIMARY_PORT POOLER_PORT CERTIFICATE CONNECTIONS THREADS WRITES
 */
void main(String[] arguments) throws Exception {
  Dataset dataset = new Dataset(Workload.MIX.layout(), Long.parseLong(arguments[0]));
  if (arguments.length == 1) {
    print(dataset);
    return;
  }
  Writers writers = new Writers("jdbc:postgresql://127.0.0.1:" + arguments[1] + "/?user=postgres");
  var pooler =
      new Endpoint(
          new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[2])),
          "localhost",
          SslContextBuilder.forClient().trustManager(new File(arguments[3])).build());
  int threads = Integer.parseInt(arguments[5]);
  try (var readers =
      new LoneReaders(
          List.of(pooler), PostgresDialect::new, Integer.parseInt(arguments[4]), threads)) {
    IO.println(readers.awaitOpen());
    List<Sender> senders = readers.senders().stream().map(each -> indexed(each, writers)).toList();
    Sessions sessions =
        new Sessions(senders, List.of(writers), List.of(), 0)
            .withLoneReaders(
                senders, Sessions.Answers.WITHOUT_INDEXES, dataset.buckets().getFirst());
    int writes = Integer.parseInt(arguments[6]);
    long seed = new SecureRandom().nextLong();
    measure(
        new Plan(
            Workload.MIX, dataset, 0, writes, 0, 1, seed, Plan.Shard.ONLY, threads / 2, null, null),
        sessions);
  }
}

/** Gives each answer the number of the last transaction that it must reflect. */
Sender indexed(Sender reader, Writers writers) {
  return (read, done) -> {
    long floor = writers.acknowledged.get();
    reader.send(read, reply -> done.accept(reply.toBuilder().setIndex(floor).build()));
  };
}

void measure(Plan first, Sessions sessions) throws Exception {
  Steps steps = new Steps(new BufferedReader(new InputStreamReader(System.in)), first);
  int trial = 0;
  for (Plan plan; (plan = steps.next()) != null; trial++) {
    Report report =
        new Report(
            new Run(plan, sessions, null, IO::println)
                .asTrial(trial)
                .steady(true)
                .run(null, _ -> {}));
    report.printTable(new PrintWriter(System.out));
    IO.println(report.json());
  }
}

void print(Dataset dataset) throws IOException {
  try (var out = new BufferedWriter(new OutputStreamWriter(System.out), 1 << 20)) {
    for (long key = 0; key < dataset.keys(); key++) {
      Directory directory = dataset.directoryOf(key);
      out.write(
          Rows.text(
              directory.bucket(), Records.create(directory.fileKey(key), key, Records.LOADED)));
    }
  }
}
