package quarry.meta.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/**
 * Three voters, two listeners and Ledgerview, started once for all tests that leave the processes
 * alone. Add {@code @ExtendWith(SharedCluster.Extension.class)}, take a parameter of this type, and
 * work in a {@link #newBucket} of your own. The logs stay in {@code target/shared-cluster-*} if the
 * cluster cannot start.
 */
public final class SharedCluster implements AutoCloseable {
  private final Path dir;
  private final LocalCluster cluster;
  private final QuarryClient client;
  private final AtomicInteger buckets = new AtomicInteger();

  /** Supplies the cluster to constructors, life-cycle methods and tests. */
  public static final class Extension implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == SharedCluster.class;
    }

    @Override
    public SharedCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(SharedCluster.class, _ -> start(), SharedCluster.class);
    }

    private static SharedCluster start() {
      try {
        return new SharedCluster();
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException("the shared cluster did not start", e);
      }
    }
  }

  private SharedCluster() throws IOException, InterruptedException {
    dir = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "shared-cluster-");
    cluster = LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(2).small());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
  }

  /** The folder that holds {@code cluster.json}. */
  public Path dir() {
    return dir;
  }

  public ClusterFile describe() {
    return cluster.describe();
  }

  /** Shared by all tests; do not close it. */
  public QuarryClient client() {
    return client;
  }

  /** Creates an empty bucket that no other test uses. */
  public String newBucket() {
    String name = "acceptance-" + buckets.incrementAndGet();
    client.createBucket(name);
    return name;
  }

  @Override
  public void close() throws IOException {
    client.close();
    cluster.discard();
  }
}
