package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.PeerHello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Welcome;
import quarry.meta.security.Authority;
import quarry.meta.security.Holder;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.services.s3.S3Client;

/** Three voters and a listener with credentials, made by {@code init}. */
final class SecureCluster implements AutoCloseable {
  static final List<String> NODES = List.of("voter-1", "voter-2", "voter-3", "listener");
  private static final int VOTERS = 3;

  private final Map<String, Process> processes = new HashMap<>();
  private final Path temp;
  private final Sandbox sandbox;
  private final int port;
  private final String clusterId;

  SecureCluster(Path temp) throws IOException {
    this(temp, Build.NEW);
  }

  /** Gives the words to put before the command of a node with this data folder. */
  interface Sandbox {
    List<String> around(Path dataFolder) throws IOException;
  }

  SecureCluster(Path temp, Build build) throws IOException {
    this(temp, build, _ -> List.of());
  }

  SecureCluster(Path temp, Build build, Sandbox sandbox) throws IOException {
    this.sandbox = sandbox;
    this.temp = temp;
    this.port = LoopbackPorts.findFree(3 * (VOTERS + 1));
    Object[] init = {"init", folder(""), "--voters", seeds(), "--host", "127.0.0.1"};
    if (build != Build.NEW) {
      build(build);
      run(command(build, init));
    } else {
      Cli.PLAIN.ok(init);
    }
    this.clusterId = new Authority(folder("")).clusterId();
    // The listener has a copy, as on a machine of its own, so news must reach it by the network.
    Files.createDirectory(listenerCopy());
    for (Path file : Disk.list(folder("listener"))) {
      Files.copy(
          file, listenerCopy().resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
    }
    for (String node : NODES.subList(0, VOTERS)) {
      spawn(node, build, "node", "--config", folder(node).resolve("node.json"), "--create");
    }
    start("listener", build);
  }

  void build(Build release) throws IOException {
    run(List.of(Build.NEW.root + "/.ci/build-release", release.release));
  }

  void start(String node, Build build) throws IOException {
    if (Holder.isVoterId(node)) {
      spawn(node, build, "node", "--config", folder(node).resolve("node.json"));
    } else {
      startListener(build, seeds());
    }
  }

  void startListener(Build build, String seeds) throws IOException {
    spawn(
        "listener",
        build,
        "listener",
        "--credentials=" + listenerCopy(),
        "--seeds=" + seeds,
        "--listen=" + listener(),
        "--data-dir=" + dataOf("listener"));
  }

  void kill(String node) {
    Objects.requireNonNull(processes.remove(node)).destroyForcibly().onExit().join();
  }

  Process process(String node) {
    return Objects.requireNonNull(processes.get(node));
  }

  Path dataOf(String node) throws IOException {
    return Holder.isVoterId(node)
        ? Path.of(NodeConfig.read(folder(node).resolve("node.json")).dataDir())
        : temp.resolve("listener-data");
  }

  /** Gets a page of a node's HTTP port. */
  HttpResponse<String> get(String node, String page, String token)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newBuilder().sslContext(jdkTls("admin")).build()) {
      URI uri = URI.create("https://" + httpAddress(node) + page);
      return http.send(
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  String httpAddress(String node) {
    return "127.0.0.1:" + (port + 3 * NODES.indexOf(node) + 1);
  }

  void awaitReady(String node) throws IOException {
    try (QuarryClient admin = client("admin")) {
      await(node + " is ready")
          .atMost(MixedCluster.PATIENCE)
          .ignoreExceptionsInstanceOf(QuarryException.class)
          .until(() -> admin.admin().status(address(node)).getReady());
    }
  }

  /** The folder that a node takes its credentials from. */
  Path folderOf(String node) {
    return Holder.isVoterId(node) ? folder(node) : listenerCopy();
  }

  String address(String node) {
    return address(NODES.indexOf(node));
  }

  String seeds() {
    return String.join(",", address(0), address(1), address(2));
  }

  /** Runs a command under a credential. */
  Cli.Run as(String name, Object... arguments) {
    Stream<Object> access = Stream.of("--seeds", seeds(), "--credentials", folder(name));
    return Cli.PLAIN.run(Stream.concat(Stream.of(arguments), access).toArray());
  }

  Path folder(String name) {
    return temp.resolve("cluster").resolve(name);
  }

  Path listenerCopy() {
    return temp.resolve("listener");
  }

  int listenerPort() {
    return port + 3 * VOTERS;
  }

  String listener() {
    return address(VOTERS);
  }

  void moveLeadTo(String voter) throws IOException {
    try (QuarryClient admin = client("admin")) {
      Lead.moveTo(admin.admin(), voter);
    }
  }

  String logs() throws IOException {
    return Files.readString(temp.resolve("output.log"));
  }

  String credentials(String action, Object... arguments) {
    return Cli.PLAIN
        .ok(
            Stream.concat(Stream.of("credentials", action, folder("")), Stream.of(arguments))
                .toArray())
        .out();
  }

  QuarryClient client(String name) throws IOException {
    return QuarryClient.builder(List.of(address(0), address(1), address(2)))
        .credentials(folder(name))
        .timeout(Duration.ofMinutes(2))
        .build();
  }

  String token(String name) throws IOException {
    return Files.readAllLines(folder(name).resolve(Authority.KEYS_FILE))
        .getFirst()
        .split("=", 2)[1];
  }

  /** Calls the listener's JSON API, checking its certificate and host as any HTTPS client does. */
  HttpResponse<String> post(String operation, String body, String token)
      throws IOException, InterruptedException {
    return post("listener", operation, body, token);
  }

  HttpResponse<String> post(String node, String operation, String body, String token)
      throws IOException, InterruptedException {

    try (HttpClient http = HttpClient.newBuilder().sslContext(jdkTls("admin")).build()) {
      URI uri = URI.create("https://" + httpAddress(node) + "/v1/" + operation);
      return http.send(
          HttpRequest.newBuilder(uri)
              .headers("Content-Type", "application/json", "Authorization", "Bearer " + token)
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  /** Sends the listener's S3 port an unsigned request for this host, and returns the reply. */
  String askS3(String host) throws IOException {
    try (Socket socket =
        jdkTls("admin").getSocketFactory().createSocket("127.0.0.1", listenerPort() + 2)) {
      String request = "GET / HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** A client of the listener's S3 port. */
  S3Client s3(String name) throws IOException, GeneralSecurityException {
    String[] pair = token(name).split("\\.", 2);
    return s3(pair[0], pair[1]);
  }

  S3Client s3(String accessKey, String secret) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry("authority", new CredentialFolder(folder("admin")).authority());
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    return S3Clients.to("https://127.0.0.1:" + (listenerPort() + 2), accessKey, secret)
        .httpClientBuilder(
            ApacheHttpClient.builder().tlsTrustManagersProvider(trust::getTrustManagers))
        .build();
  }

  /** Greets the listener as a peer with a credential and an id, and returns its answer. */
  Welcome greet(String name, String nodeId) throws IOException {
    PeerHello.Builder peer =
        PeerHello.newBuilder().setClusterId(clusterId).setNodeId(nodeId).setAddress("127.0.0.1:1");
    Hello hello =
        Hello.newBuilder()
            .setProtocolVersion(FormatLevel.NEWEST)
            .setNewestLevel(FormatLevel.NEWEST)
            .setPeer(peer)
            .build();
    try (Socket socket =
        jdkTls(name).getSocketFactory().createSocket("127.0.0.1", listenerPort())) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(hello.getSerializedSize());
      hello.writeTo(out);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      return Welcome.parseFrom(in.readNBytes(in.readInt()));
    }
  }

  /** Asks the listener as a client of release 0.1.0 does, which names no format level. */
  Reply askAsFirstRelease(String name, Request request) throws IOException {
    try (Socket socket =
        jdkTls(name).getSocketFactory().createSocket("127.0.0.1", listenerPort())) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      DataInputStream in = new DataInputStream(socket.getInputStream());
      Hello hello = Hello.newBuilder().setProtocolVersion(1).build();
      out.writeInt(hello.getSerializedSize());
      hello.writeTo(out);
      in.skipNBytes(in.readInt());
      out.writeInt(request.getSerializedSize());
      request.writeTo(out);
      return Reply.parseFrom(in.readNBytes(in.readInt()));
    }
  }

  SSLContext jdkTls(String name) throws IOException {
    var tls =
        new CredentialFolder(folder(name))
            .tls(
                (key, certificate) ->
                    SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .keyManager(key, certificate));
    return ((JdkSslContext) tls.get()).context();
  }

  private String address(int node) {
    return "127.0.0.1:" + (port + 3 * node);
  }

  private void spawn(String node, Build build, Object... arguments) throws IOException {
    List<String> before = sandbox.around(dataOf(node));
    processes.put(
        node, launch(Stream.concat(before.stream(), command(build, arguments).stream()).toList()));
  }

  private void run(List<String> command) throws IOException {
    assertThat(launch(command).onExit().join().exitValue()).as(logs()).isZero();
  }

  private static List<String> command(Build build, Object... arguments) {
    String[] words = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
    return build == Build.NEW
        ? Commands.small(words)
        : Stream.concat(
                Stream.of("env", "QUARRY_META_JAVA_OPTS=-Xmx256m", build.root + "/quarry-meta"),
                Stream.of(words))
            .toList();
  }

  private Process launch(List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(temp.resolve("output.log").toFile()))
        .start();
  }

  @Override
  public void close() throws IOException {
    List.copyOf(processes.keySet()).forEach(this::kill);
    for (int i = 1; i <= VOTERS; i++) {
      String mark = StorageOptions.markName(clusterId, "voter-" + i);
      Files.deleteIfExists(StorageOptions.defaultMarkFolder().resolve(mark));
    }
  }
}
