package quarry.meta.bench;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.bench.load.Sessions;
import quarry.meta.bench.lone.Endpoint;
import quarry.meta.bench.lone.LoneReaders;
import quarry.meta.bench.lone.NativeDialect;
import quarry.meta.bench.s3.S3Dialect;
import quarry.meta.client.CredentialFolder;
import quarry.meta.launcher.ClusterFile.S3Credentials;
import quarry.meta.launcher.RequestSigner;
import quarry.meta.protocol.Addresses;
import quarry.meta.security.Authority;
import quarry.meta.server.net.Ports;

/** How the reads of a workload reach the cluster. Writes always use the Java client. */
final class ProtocolOptions {
  enum Protocol {
    NATIVE,
    LONE,
    S3;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--protocol",
      paramLabel = "NAME",
      description =
          "For reads: native; lone, for native with one read in flight on each connection; or s3,"
              + " for signed requests like Hadoop's. Default: native.")
  Protocol protocol = Protocol.NATIVE;

  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URL",
      description = "Where S3 reads go, such as a proxy. Default: each listener's S3 port.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--endpoint-ca",
      paramLabel = "FILE",
      description = "The authority of those endpoints' certificates. Default: the system's.")
  @Nullable Path authority;

  boolean isS3() {
    return protocol == Protocol.S3;
  }

  boolean usesClient() {
    return protocol == Protocol.NATIVE;
  }

  /** Returns what is wrong with these options, or null. */
  @Nullable String problem() {
    if (!isS3() && !urls.isEmpty()) {
      return "--endpoint needs --protocol s3";
    } else if (authority != null && urls.isEmpty()) {
      return "--endpoint-ca needs --endpoint";
    }
    return urls.stream()
        .filter(url -> url.getHost() == null || !url.toString().matches("https?://[^/?#@]+/?"))
        .map(_ -> "--endpoint must be like https://HOST or http://HOST:PORT")
        .findAny()
        .orElse(null);
  }

  /** Returns null if the reads go through the client library. */
  @Nullable LoneReaders open(TargetOptions target, Sessions sessions, int connections, int threads)
      throws IOException {
    Path folder = target.credentials();
    return switch (protocol) {
      case NATIVE -> null;
      case LONE -> {
        SslContext tls = folder == null ? null : new CredentialFolder(folder).clientTls().get();
        yield new LoneReaders(
            portsOf(sessions.readNodes(), 0, tls),
            () -> new NativeDialect(sessions.historyId()),
            connections,
            threads);
      }
      case S3 -> {
        SslContext tls =
            folder == null ? null : trusting(folder.resolve(CredentialFolder.AUTHORITY_FILE));
        S3Credentials keys = keys(target);
        yield new LoneReaders(
            urls.isEmpty() ? portsOf(sessions.readNodes(), Ports.S3, tls) : named(),
            () -> new S3Dialect(new RequestSigner(keys)),
            connections,
            threads);
      }
    };
  }

  private static List<Endpoint> portsOf(List<String> nodes, int offset, @Nullable SslContext tls) {
    return nodes.stream()
        .map(Addresses::parse)
        .map(node -> new InetSocketAddress(node.getHostString(), node.getPort() + offset))
        .map(port -> new Endpoint(port, tls == null ? "localhost" : Authority.ANY_NODE, tls))
        .toList();
  }

  private List<Endpoint> named() throws IOException {
    List<Endpoint> endpoints = new ArrayList<>();
    for (URI url : urls) {
      SslContext tls = url.getScheme().equals("https") ? trusting(authority) : null;
      int port = url.getPort() < 0 ? url.toURL().getDefaultPort() : url.getPort();
      endpoints.add(new Endpoint(new InetSocketAddress(url.getHost(), port), url.getHost(), tls));
    }
    return endpoints;
  }

  private static SslContext trusting(@Nullable Path authority) throws IOException {
    SslContextBuilder tls = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    if (authority != null) {
      tls.trustManager(CredentialFolder.readCertificates(authority));
    }
    return tls.build();
  }

  private static S3Credentials keys(TargetOptions target) throws IOException {
    S3Credentials local = target.localS3Keys();
    if (local != null) {
      return local;
    }
    Properties keys = new Properties();
    Path folder = target.credentials();
    if (folder == null) {
      keys.putAll(System.getenv());
    } else {
      keys.load(new StringReader(new CredentialFolder(folder).readSecret(Authority.KEYS_FILE)));
    }
    String accessKey = keys.getProperty("AWS_ACCESS_KEY_ID");
    String secret = keys.getProperty("AWS_SECRET_ACCESS_KEY");
    if (accessKey == null || secret == null) {
      throw new IOException(
          "S3 reads need --dir, --credentials, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    }
    return new S3Credentials(accessKey, secret);
  }
}
