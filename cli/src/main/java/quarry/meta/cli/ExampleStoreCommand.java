package quarry.meta.cli;

import example.store.AccessKeys;
import example.store.BlobFolder;
import example.store.Collector;
import example.store.ObjectStore;
import example.store.StoreServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.gateway.S3Api;
import quarry.meta.gateway.StoreApi;
import quarry.meta.protocol.Addresses;

@Command(description = "Run an object store that speaks S3, with its records in the cluster.")
final class ExampleStoreCommand extends ClientCommand {
  /** Enough for 5 GiB at 1.5 MB/s. */
  private static final Duration WRITE_TIME = Duration.ofHours(1);

  @Option(names = "--folder", required = true, paramLabel = "DIR", description = "For the blobs.")
  private Path folder;

  @Option(
      names = "--mount",
      paramLabel = "DIR",
      description = "Where the folder's volume must be mounted. A new store needs this.")
  private @Nullable Path mount;

  @Option(
      names = "--adopt",
      description = "Take over another cluster's folder, once all its records are in this one.")
  private boolean adopts;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:9000",
      description = "Default: ${DEFAULT-VALUE}.")
  private String listen;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "NAME",
      description = "Names that callers use for the store, or for a proxy in front of it.")
  private List<String> hosts = List.of();

  @Option(
      names = "--keys",
      paramLabel = "FILE",
      description =
          "Lines of ACCESS_KEY SECRET read|write [BUCKET...]. Default: one key with every right,"
              + " from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.")
  private @Nullable Path keys;

  @ArgGroup(exclusive = false)
  private @Nullable Tls tls;

  private static final class Tls {
    @Option(
        names = "--tls-certificate",
        required = true,
        paramLabel = "FILE",
        description = "For HTTPS, in PEM.")
    private Path certificate;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "Its private key.")
    private Path key;
  }

  @Override
  int run(QuarryClient client) throws IOException, InterruptedException {
    AccessKeys callers =
        keys != null
            ? AccessKeys.read(keys)
            : AccessKeys.of(variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"));
    InetSocketAddress named = Addresses.parse(listen);
    InetSocketAddress address = new InetSocketAddress(named.getHostString(), named.getPort());
    BlobFolder blobs = BlobFolder.open(folder, BlobFolder.ownerName(client), mount, adopts);
    ObjectStore store = new ObjectStore(client, blobs, ObjectStore.RENEWAL_PERIOD, _ -> {});
    StoreApi api =
        new StoreApi(
            new S3Api.Node("example-store", client.clusterId(), () -> hosts), callers, store);
    try (StoreServer _ =
        new StoreServer(
            api, address, tls == null ? null : StoreServer.tls(tls.certificate, tls.key))) {
      String url = (tls == null ? "http://" : "https://") + listen;
      output.print(() -> "Serving S3 at " + url, () -> Output.object().put("url", url));
      output.out().flush();
      new Collector(client, store, blobs, WRITE_TIME).run();
    }
    return ExitCode.OK;
  }

  private static String variable(String name) {
    String value = System.getenv(name);
    if (value == null || value.isEmpty()) {
      throw new IllegalArgumentException("set $" + name + ", or give --keys");
    }
    return value;
  }
}
