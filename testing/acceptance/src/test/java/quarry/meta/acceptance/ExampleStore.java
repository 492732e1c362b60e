package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import example.store.AccessKeys;
import example.store.BlobFolder;
import example.store.Collector;
import example.store.ObjectStore;
import example.store.StoreServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.meta.client.Cursor;
import quarry.meta.client.ListQuery;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.gateway.S3Api;
import quarry.meta.gateway.StoreApi;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** The store of examples/object-store in this process, where a test can act at each step. */
final class ExampleStore implements AutoCloseable {
  final Path folder;
  final URI endpoint;
  volatile Consumer<ObjectStore.Step> onStep = _ -> {};

  private final QuarryClient client;
  private final BlobFolder blobs;
  private final ObjectStore store;
  private final StoreServer server;
  private Thread collector = new Thread(() -> {});

  /** Takes any free port for port 0. */
  ExampleStore(QuarryClient client, Path folder, AccessKeys keys, int port) throws IOException {
    this(client, folder, keys, port, ObjectStore.RENEWAL_PERIOD);
  }

  ExampleStore(QuarryClient client, Path folder, AccessKeys keys, int port, Duration renewalPeriod)
      throws IOException {
    this.client = client;
    this.folder = folder;
    blobs = BlobFolder.open(folder, BlobFolder.ownerName(client), mountOf(folder), false);
    store = new ObjectStore(client, blobs, renewalPeriod, step -> onStep.accept(step));
    StoreApi api = new StoreApi(new S3Api.Node("store", client.clusterId(), List::of), keys, store);
    server = new StoreServer(api, new InetSocketAddress("localhost", port), null);
    endpoint = URI.create("http://127.0.0.1:" + server.port());
  }

  /** Returns the mount point above a path whose parent exists. */
  static Path mountOf(Path path) throws IOException {
    Path top = path.toAbsolutePath().resolveSibling(".").toRealPath();
    while (top.getParent() != null
        && Files.getFileStore(top).equals(Files.getFileStore(top.getParent()))) {
      top = top.getParent();
    }
    return top;
  }

  static StaticCredentialsProvider keys(String accessKey) {
    return StaticCredentialsProvider.create(
        AwsBasicCredentials.create(accessKey, ProxySite.SECRET));
  }

  /** Begins a client that does not retry. */
  static S3ClientBuilder s3(URI endpoint) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(keys(ProxySite.ACCESS_KEY))
        .overrideConfiguration(c -> c.retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  void startCollector(Duration writeTime) {
    collector =
        Thread.ofPlatform()
            .daemon()
            .start(
                new FutureTask<>(
                    () -> {
                      new Collector(client, store, blobs, writeTime).run();
                      return true;
                    }));
  }

  void stopCollector() {
    collector.interrupt();
    await()
        .atMost(MixedCluster.PATIENCE)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> !collector.isAlive());
  }

  /** Waits until the collector has passed every change so far. */
  void awaitCollector() {
    long index = client.readIndex();
    Path cursor = folder.resolve(".cursor");
    await()
        .atMost(MixedCluster.PATIENCE)
        .failFast("the collector ended", () -> !collector.isAlive())
        .until(
            () -> Files.exists(cursor) && Cursor.parse(Files.readString(cursor)).index() >= index);
  }

  /** Returns the locations of the files in a bucket's folder, as the store gives them. */
  static List<String> blobs(Path folder, String bucket) throws IOException {
    if (Files.notExists(folder.resolve(bucket))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder.resolve(bucket))) {
      return files.map(file -> folder.relativize(file).toString()).toList();
    }
  }

  /** Waits until a bucket has no open upload, and exactly the blobs that its objects name. */
  static void awaitOnlyLiveBlobs(Session metadata, Path folder, String bucket) {
    await()
        .atMost(MixedCluster.PATIENCE)
        .untilAsserted(
            () -> {
              assertThat(metadata.uploads().list(bucket, ""))
                  .allMatch(page -> page.getUploadsCount() == 0);
              Set<String> live = new HashSet<>();
              metadata
                  .listAll(ListQuery.of(bucket))
                  .objects()
                  .flatMap(object -> locations(metadata.uploads().parts(bucket, object.key())))
                  .forEach(live::add);
              assertThat(blobs(folder, bucket)).containsExactlyInAnyOrderElementsOf(live);
            });
  }

  static Stream<String> locations(PartPage page) {
    return Stream.concat(
            Stream.of(page.getRecord().getLocation()),
            page.getPartsList().stream().map(Part::getLocation))
        .filter(location -> !location.isEmpty())
        .map(ByteString::toStringUtf8);
  }

  @Override
  public void close() {
    stopCollector();
    server.close();
  }
}
