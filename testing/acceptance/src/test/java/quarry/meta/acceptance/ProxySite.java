package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.Commands;
import quarry.meta.security.Authority;
import quarry.meta.storage.StorageOptions;

/**
 * The HAProxy configuration in deploy/, in front of a TLS cluster with two listeners and of the
 * example store, which stands in for Quarry. SeaweedFS can take its place, as a store with an index
 * of its own. All are on loopback. Jobs have a key that only the store knows until it is adopted.
 */
final class ProxySite implements AutoCloseable {
  static final String DOMAIN = "s3.test";
  static final String BUCKET = "lake";
  static final String ACCESS_KEY = "AKIAQUARRYTENANT0001";
  static final String SECRET = "issued/by+Quarry";
  private static final String LIMITED_KEY = "AKIAQUARRYLIMITED001";
  static final String PROXY_SECRET = "0123456789abcdef0123456789abcdef";
  private static final Path DEPLOY = Path.of("../../deploy/haproxy").toAbsolutePath();

  // Offsets from the first port. A node takes three, and SeaweedFS eight.
  private static final int LISTENERS = 3;
  private static final int NAME_SERVER = 6;
  private static final int PROXY = 7;
  private static final int RECORDER = 8;
  private static final int STORE = 9;

  private final Map<String, Process> processes = new LinkedHashMap<>();
  private final Path dir;
  private final int port;
  private boolean routesByRange;

  ProxySite(Path dir) throws IOException {
    this.dir = dir;
    this.port = SeaweedFs.claimPorts(STORE + SeaweedFs.PORTS);
    String hosts = "127.0.0.1," + DOMAIN + ",*." + DOMAIN;
    Cli.PLAIN.ok("init", folder(""), "--voters", address(0), "--host", hosts);
    Cli.PLAIN.ok(
        "credentials", "add", folder(""), "tenant", "--role=write", "--bucket=" + BUCKET + "*");
    Cli.PLAIN.ok("credentials", "add", folder(""), "other", "--role=read", "--bucket=" + BUCKET);
  }

  /** Has listeners that start from now on forward to a port, so that reads take one pass. */
  void forwardTo(int storePort) throws IOException {
    Files.writeString(
        folder("listener/forwarding.json"),
        """
        {"store": "https://127.0.0.1:%d", "storeCa": "ca.pem", "proxySecrets": ["%s"]}
        """
            .formatted(storePort, PROXY_SECRET));
    Files.setPosixFilePermissions(
        folder("listener/forwarding.json"), PosixFilePermissions.fromString("rw-------"));
  }

  /** Gives listeners too little memory for a few megabytes of keys, and has the proxy route. */
  void routeByRange() throws IOException {
    forwardTo(storePort());
    routesByRange = true;
  }

  /** Starts with the example store, which makes one complete bucket. */
  void start() throws IOException {
    startNodes();
    String keys =
        """
        %s %s write
        %1$sB %2$s read
        %1$sC %2$s read
        %s %2$s read %s
        """
            .formatted(ACCESS_KEY, SECRET, LIMITED_KEY, BUCKET);
    Files.writeString(dir.resolve("store-keys"), keys);
    spawn(
        "store",
        Commands.build(
            null,
            "small",
            List.of("-Xmx512m"),
            "example-store",
            "--seeds=" + address(0),
            "--credentials=cluster/admin",
            "--timeout=120",
            "--folder=blobs",
            "--mount=" + ExampleStore.mountOf(blobs()),
            "--keys=store-keys",
            "--listen=" + address(STORE),
            "--host=" + DOMAIN,
            "--tls-certificate=cluster/listener/certificate.pem",
            "--tls-key=cluster/listener/key.pem"));
    awaitLog("store", "Serving S3");
    startProxy(4, UnaryOperator.identity());
    python("await_store");
    python("await_listeners", BUCKET);
  }

  /** Starts with SeaweedFS behind a recorder, and one bucket that is not marked. */
  void startWithOwnIndex() throws IOException {
    startNodes();
    startSeaweedFs();
    admin("mb", BUCKET, "--timeout", 120);
    spawn("recorder", pythonCommand("recorder.py", port + RECORDER, port + 1));
    startProxy(4, site -> site.replace("10.0.2.1:443", address(RECORDER) + " no-ssl"));
    python("await_store");
  }

  void startNodes() throws IOException {
    spawn("voter", Commands.small("node", "--config=cluster/voter-1/node.json", "--create"));
    startListener(1);
    startListener(2);
    adoptKeys();
  }

  /** Makes an administrator's client. */
  QuarryClient connect() throws IOException {
    return QuarryClient.builder(List.of(address(0)))
        .credentials(folder("admin"))
        .timeout(MixedCluster.PATIENCE)
        .build();
  }

  /** Marks {@link #BUCKET} complete on the test's word, as release 0.5.0 let an operator do. */
  void markWithoutProof() throws IOException {
    try (QuarryClient client = connect()) {
      client.updateBucket(BUCKET, BucketUpdate.of().complete(true).proved());
    }
    python("await_listeners", BUCKET);
  }

  /** Has the command prove a bucket at the store, and returns its output and its exit code. */
  String prove(String bucket) throws IOException {
    String store =
        processes.containsKey("recorder")
            ? "http://" + address(RECORDER)
            : "https://" + address(STORE);
    List<String> command =
        Commands.small(
            "update-bucket",
            bucket,
            "--complete",
            "--store=" + store,
            "--store-ca=cluster/tenant/ca.pem",
            "--seeds=" + address(0),
            "--credentials=cluster/admin");
    return run(
        Stream.concat(Stream.of("sh", "-c", "\"$@\" 2>&1; echo exit $?", "sh"), command.stream()));
  }

  /** Adds records with no data and no headers to {@link #BUCKET}, as an inventory would. */
  void addRecords(Stream<String> keys) throws IOException {
    try (QuarryClient client = connect()) {
      keys.map(key -> PutOp.of(key, 1, "e"))
          .gather(Gatherers.windowFixed(1000))
          .forEach(puts -> client.batch(BUCKET, puts));
    }
  }

  Path blobs() {
    return dir.resolve("blobs");
  }

  int storePort() {
    return port + STORE;
  }

  int proxyPort() {
    return port + PROXY;
  }

  /** Returns the arguments with which a program reaches the cluster as its administrator. */
  List<String> adminAccess() {
    return List.of(address(0), folder("admin").toString());
  }

  void awaitLog(String name, String text) {
    await()
        .atMost(MixedCluster.PATIENCE)
        .failFast(
            () ->
                assertThat(Objects.requireNonNull(processes.get(name)).isAlive())
                    .as(log(name))
                    .isTrue())
        .until(() -> log(name).contains(text));
  }

  /** What a job needs for the proxy and the connector. Its JVM also needs {@link #trustStore}. */
  Map<String, String> hadoopSettings() {
    var settings = HadoopFiles.s3a("https://" + address(PROXY), ACCESS_KEY, SECRET);
    HadoopFiles.withConnector(settings, address(0));
    settings.set("fs.s3a.quarry.credentials", folder("tenant").toString());
    settings.set("fs.s3a.buffer.dir", dir.resolve("buffers").toString());
    return settings.getValByRegex("^fs\\.s3a\\.").entrySet().stream()
        .filter(each -> settings.getPropertySources(each.getKey())[0].equals("programmatically"))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private void adoptKeys() throws IOException {
    List<String> lines =
        List.of(
            String.join(" ", "tenant", ACCESS_KEY, SECRET, "whole"),
            String.join(" ", "tenant", ACCESS_KEY + "B", SECRET, "whole"),
            String.join(" ", "other", ACCESS_KEY + "C", SECRET, "whole"),
            String.join(" ", "tenant", LIMITED_KEY, SECRET, "limited"));
    Path keys = Files.write(dir.resolve("keys"), lines);
    Cli.PLAIN.ok("credentials", "adopt", folder(""), keys);
  }

  void startListener(int number) throws IOException {
    List<String> command =
        Commands.build(
            null,
            "small",
            routesByRange ? List.of("-Dquarry.storeDivisor=32") : List.of(),
            "listener",
            "--id=listener-" + number,
            "--credentials=cluster/listener",
            "--seeds=" + address(0),
            "--listen=127.0.1." + number + ":" + (port + LISTENERS),
            "--data-dir=listener-" + number);
    Stream<String> memory = routesByRange ? Stream.of("--memory=4MiB") : Stream.empty();
    spawn("listener-" + number, Stream.concat(command.stream(), memory).toList());
  }

  private void startSeaweedFs() throws IOException {
    Files.writeString(
        dir.resolve("identities.json"),
        """
        {"identities": [{"name": "tenant", "actions": ["Admin"],
                         "credentials": [{"accessKey": "%s", "secretKey": "%s"}]},
                        {"name": "limited", "actions": ["Read:lake/table/*"],
                         "credentials": [{"accessKey": "%s", "secretKey": "%2$s"}]},
                        {"name": "readers", "actions": ["Read", "List"],
                         "credentials": [{"accessKey": "%1$sB", "secretKey": "%2$s"},
                                         {"accessKey": "%1$sC", "secretKey": "%2$s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET, LIMITED_KEY));
    spawn(
        "store",
        SeaweedFs.command(
            dir,
            port + STORE,
            "-s3.domainName=" + DOMAIN,
            "-s3.cert.file=cluster/listener/certificate.pem",
            "-s3.key.file=cluster/listener/key.pem"));
  }

  /** Starts the proxy afresh. Edits only what a site would, which is in site.cfg. */
  void startProxy(int threads, UnaryOperator<String> editSite) throws IOException {
    Process old = processes.remove("proxy");
    if (old != null) {
      old.destroyForcibly().onExit().join();
      Files.delete(dir.resolve("proxy.log"));
    }
    Files.writeString(
        dir.resolve("s3.pem"),
        Files.readString(folder("listener/certificate.pem"))
            + Files.readString(folder("listener/key.pem")));
    Files.writeString(
        dir.resolve("site.cfg"),
        editSite
            .apply(Files.readString(DEPLOY.resolve("site.cfg")))
            .replace("\nglobal", "\nglobal\n stats socket unix@stats.sock\n nbthread " + threads)
            .replace(" :443", " " + address(PROXY))
            .replace("10.0.1.", "127.0.1.")
            .replace(":7102", ":" + (port + LISTENERS + 2) + " port " + (port + LISTENERS + 1))
            .replace("10.0.0.53:53", address(NAME_SERVER))
            .replace("10.0.2.1:443", address(STORE))
            .replaceAll("/etc/haproxy/\\S*ca.pem", "cluster/tenant/ca.pem")
            .replace("/etc/haproxy/limited", "cluster/authority/limited")
            .replace("/etc/haproxy/", ""));
    assertThat(Files.readString(dir.resolve("site.cfg"))).doesNotContain("10.0.");
    spawn("proxy", List.of("haproxy", "-db", "-f", DEPLOY + "/haproxy.cfg", "-f", "site.cfg"));
  }

  /** Reloads without a master process, and with a port that is in use. The old process goes on. */
  void failAReload() throws IOException {
    String taken = "\nfrontend taken from common\n bind " + address(0) + "\n";
    Files.writeString(dir.resolve("site.cfg"), taken, StandardOpenOption.APPEND);
    String files = "-f " + DEPLOY + "/haproxy.cfg -f site.cfg";
    run(Stream.of("sh", "-c", "! haproxy -db " + files + " -sf " + pid("proxy")));
  }

  /** Runs a command of quarry-meta as the administrator, and returns what it printed. */
  String admin(Object... arguments) {
    Stream<Object> access = Stream.of("--seeds", address(0), "--credentials", folder("admin"));
    return Cli.PLAIN.ok(Stream.concat(Stream.of(arguments), access).toArray()).out();
  }

  /** Runs a function of proxy_jobs.py, and returns what it printed. */
  String python(Object... arguments) throws IOException {
    return script("proxy_jobs.py", arguments);
  }

  /** Likewise for proxy_load.py. */
  String load(String function) throws IOException {
    return script("proxy_load.py", function);
  }

  /** Likewise for proxy_answers.py. */
  String answers(Object... arguments) throws IOException {
    return script("proxy_answers.py", arguments);
  }

  /** Likewise for proxy_listings.py. */
  String listings(Object... arguments) throws IOException {
    return script("proxy_listings.py", arguments);
  }

  String script(String name, Object... arguments) throws IOException {
    return run(pythonCommand(name, arguments).stream());
  }

  static List<String> pythonCommand(String name, Object... arguments) {
    Path script = Path.of("src/test/resources/programs", name).toAbsolutePath();
    return Stream.concat(Stream.of(SeaweedFs.program("python"), "-B", script), Stream.of(arguments))
        .map(String::valueOf)
        .toList();
  }

  /** Writes a JVM's trust store that holds the site's authority. */
  Path trustStore() throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance("JKS");
    trusted.load(null, null);
    trusted.setCertificateEntry("authority", new CredentialFolder(folder("tenant")).authority());
    try (OutputStream out = Files.newOutputStream(dir.resolve("trusted.jks"))) {
      trusted.store(out, "public".toCharArray());
    }
    return dir.resolve("trusted.jks");
  }

  /** Runs a class in a JVM that trusts the authority, and knows only this site's host names. */
  String java(Class<?> main) throws IOException, GeneralSecurityException {
    Files.writeString(dir.resolve("hosts"), "127.0.0.1 " + DOMAIN + " " + BUCKET + "." + DOMAIN);
    return run(
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-Djavax.net.ssl.trustStore=" + trustStore(),
            "-Djdk.net.hosts.file=hosts",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName(),
            "https://" + DOMAIN + ":" + (port + PROXY)));
  }

  private String run(Stream<?> command) throws IOException {
    return run(command, MixedCluster.PATIENCE);
  }

  /** Runs a program that must succeed, in the site's folder, and returns what it printed. */
  String run(Stream<?> command, Duration limit) throws IOException {
    Path out = dir.resolve("job.out");
    Path errors = dir.resolve("job.err");
    Process job =
        builder(command.map(String::valueOf).toList())
            .redirectOutput(out.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      await().atMost(limit).until(() -> !job.isAlive());
    } finally {
      job.destroyForcibly();
    }
    assertThat(job.exitValue()).as(Files.readString(errors) + log("proxy")).isZero();
    return Files.readString(out);
  }

  String clusterId() throws IOException {
    return new Authority(folder("")).clusterId();
  }

  long pid(String name) {
    return Objects.requireNonNull(processes.get(name)).pid();
  }

  String log(String name) throws IOException {
    return Files.readString(dir.resolve(name + ".log"));
  }

  Process spawn(String name, List<String> command) throws IOException {
    var log = ProcessBuilder.Redirect.appendTo(dir.resolve(name + ".log").toFile());
    processes.put(name, builder(command).redirectErrorStream(true).redirectOutput(log).start());
    return Objects.requireNonNull(processes.get(name));
  }

  private ProcessBuilder builder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(dir.toFile());
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.matches("(?i)AWS_.*|.*_proxy"));
    environment.put("PROXY_NAME", "proxy-" + port);
    environment.put("PROXY_SECRET", PROXY_SECRET);
    if (routesByRange) {
      environment.put("PROXY_RANGES", DEPLOY + "/ranges.lua");
    }
    environment.put("NAME_SERVER_PORT", String.valueOf(port + NAME_SERVER));
    environment.putAll(
        Map.of(
            "S3_DOMAIN",
            DOMAIN,
            "PROXY_PORT",
            String.valueOf(port + PROXY),
            "STORE_PORT",
            String.valueOf(port + STORE),
            "AWS_ACCESS_KEY_ID",
            ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY",
            SECRET,
            "AWS_REGION",
            "us-east-1",
            "AWS_EC2_METADATA_DISABLED",
            "true",
            "AWS_CA_BUNDLE",
            folder("tenant/ca.pem").toString(),
            "SSL_CERT_FILE",
            folder("tenant/ca.pem").toString()));
    return builder;
  }

  private Path folder(String name) {
    return dir.resolve("cluster").resolve(name);
  }

  private String address(int offset) {
    return "127.0.0.1:" + (port + offset);
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    String mark = StorageOptions.markName(clusterId(), "voter-1");
    Files.deleteIfExists(StorageOptions.defaultMarkFolder().resolve(mark));
  }
}
