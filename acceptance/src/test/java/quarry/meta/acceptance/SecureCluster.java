package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.Ports;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.PeerHello;
import quarry.meta.protocol.wire.Welcome;
import quarry.meta.security.Authority;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;

/** Three voters and a listener with credentials, made by {@code init}. */
final class SecureCluster implements AutoCloseable {
  private static final int VOTERS = 3;

  private final List<Process> processes = new ArrayList<>();
  private final Path temp;
  private final int port;
  private final String clusterId;

  SecureCluster(Path temp) throws IOException {
    this.temp = temp;
    this.port = Ports.findFree(3 * (VOTERS + 1));
    String voters = String.join(",", address(0), address(1), address(2));
    Cli.PLAIN.ok("init", folder(""), "--voters", voters, "--host", "127.0.0.1");
    this.clusterId = new Authority(folder("")).clusterId();
    for (int i = 1; i <= VOTERS; i++) {
      spawn("node", "--config", folder("voter-" + i).resolve("node.json"), "--create");
    }
    // The listener has a copy, as on a machine of its own, so news must reach it by the network.
    Files.createDirectory(listenerCopy());
    for (Path file : Disk.list(folder("listener"))) {
      Files.copy(
          file, listenerCopy().resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
    }
    spawn(
        "listener",
        "--credentials=" + listenerCopy(),
        "--seed=" + address(0),
        "--listen=" + listener(),
        "--data-dir=" + temp.resolve("listener-data"));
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
    return QuarryClient.builder(List.of(address(0)))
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
    try (HttpClient http = HttpClient.newBuilder().sslContext(jdkTls("admin")).build()) {
      URI uri = URI.create("https://127.0.0.1:" + (listenerPort() + 1) + "/v1/" + operation);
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

  private SSLContext jdkTls(String name) throws IOException {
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

  private void spawn(Object... arguments) throws IOException {
    String[] words = Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
    processes.add(
        new ProcessBuilder(Commands.small(words))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(temp.resolve("output.log").toFile()))
            .start());
  }

  @Override
  public void close() throws IOException {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    for (int i = 1; i <= VOTERS; i++) {
      String mark = StorageOptions.markName(clusterId, "voter-" + i);
      Files.deleteIfExists(StorageOptions.defaultMarkFolder().resolve(mark));
    }
  }
}
