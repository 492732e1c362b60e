package quarry.meta.launcher;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.server.NodeConfig;

/**
 * Describes a local cluster to start. What is left unset comes from the cluster already in the
 * folder or, for a new one, is five voters and three listeners on free ports.
 */
public final class ClusterSpec {
  final Path dir;
  @Nullable Integer voters;
  @Nullable Integer listeners;
  @Nullable Integer basePort;
  @Nullable Long logRetentionBytes;
  @Nullable Integer defaultBasePort;
  boolean ledgerview = true;
  boolean namesHistory = true;
  @Nullable PeriodLength billingPeriod;
  boolean small;
  boolean hasCredentials;
  List<String> hosts = List.of();
  Function<String, List<String>> jvmFlags = _ -> List.of();
  Cores cores = Cores.ANY;
  BinaryOperator<String> advertise = (_, listen) -> listen;
  BiFunction<String, List<String>, List<String>> command = (_, usual) -> usual;
  Consumer<String> progress = _ -> {};
  UnaryOperator<NodeConfig> configure = UnaryOperator.identity();

  /**
   * Where processes may run, as {@code taskset} lists such as {@code 0-7}. Null or empty is
   * anywhere.
   *
   * @param listeners one list for each listener, reused in turn if there are fewer
   */
  public record Cores(
      @Nullable String voters, List<String> listeners, @Nullable String ledgerview) {
    public static final Cores ANY = new Cores(null, List.of(), null);

    @Nullable String listener(int position) {
      return listeners.isEmpty() ? null : listeners.get(position % listeners.size());
    }
  }

  public ClusterSpec(Path dir) {
    this.dir = dir.toAbsolutePath().normalize();
  }

  /** Told now and then how far a process is that takes long to get ready. */
  public ClusterSpec progress(Consumer<String> show) {
    progress = show;
    return this;
  }

  public ClusterSpec voters(@Nullable Integer count) {
    voters = count;
    return this;
  }

  public ClusterSpec listeners(@Nullable Integer count) {
    listeners = count;
    return this;
  }

  /** Each node takes three ports from here upward: native, HTTP and S3. */
  public ClusterSpec basePort(@Nullable Integer port) {
    basePort = port;
    return this;
  }

  /** The base port of a new cluster whose base port is unset, instead of a free one. */
  public ClusterSpec defaultBasePort(int port) {
    defaultBasePort = port;
    return this;
  }

  public ClusterSpec logRetention(@Nullable Long bytes) {
    logRetentionBytes = bytes;
    return this;
  }

  /** Names under which S3 clients call the nodes, besides {@code localhost}. */
  public ClusterSpec hosts(List<String> names) {
    hosts = List.copyOf(names);
    return this;
  }

  public ClusterSpec withoutLedgerview() {
    ledgerview = false;
    return this;
  }

  /** Makes the nodes of a new cluster use TLS. It cannot be started a second time. */
  public ClusterSpec withCredentials() {
    hasCredentials = true;
    return this;
  }

  /** Leaves the history out of listeners' files, where release 0.5.0 would refuse it. */
  public ClusterSpec withoutNamedHistory() {
    namesHistory = false;
    return this;
  }

  public ClusterSpec billingPeriod(@Nullable PeriodLength length) {
    billingPeriod = length;
    return this;
  }

  /** Small heaps and a quick start, at the cost of speed. */
  public ClusterSpec small() {
    small = true;
    return this;
  }

  /** Flags for the nodes' JVMs, which override the defaults. */
  public ClusterSpec jvmFlags(List<String> flags) {
    List<String> copy = List.copyOf(flags);
    return jvmFlags(_ -> copy);
  }

  /** The same, for each node by its id. */
  public ClusterSpec jvmFlags(Function<String, List<String>> flags) {
    jvmFlags = flags;
    return this;
  }

  public ClusterSpec cores(Cores cores) {
    this.cores = cores;
    return this;
  }

  /**
   * Puts something, such as a proxy, in front of each node.
   *
   * @param hook maps a node's id and the address it listens on to the address that others use. It
   *     is called once for each node, before any starts.
   */
  public ClusterSpec advertise(BinaryOperator<String> hook) {
    advertise = hook;
    return this;
  }

  /** Changes each node's command line, given its id. */
  public ClusterSpec command(BiFunction<String, List<String>, List<String>> hook) {
    command = hook;
    return this;
  }

  /** Changes each node's configuration before it is written. */
  public ClusterSpec configure(UnaryOperator<NodeConfig> hook) {
    configure = hook;
    return this;
  }
}
