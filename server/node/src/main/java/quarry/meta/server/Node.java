package quarry.meta.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.namespace.BulkSource;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.Dialing;
import quarry.meta.server.access.Access;
import quarry.meta.server.loop.ThreadPlacement;
import quarry.meta.server.net.Sockets;
import quarry.meta.server.state.Auditor;
import quarry.meta.server.state.CommitRecorder;
import quarry.meta.storage.BadSectors;
import quarry.meta.storage.BulkLoad;
import quarry.meta.storage.NewVoter;
import quarry.meta.storage.ReplicaStorage;
import quarry.meta.storage.StorageOptions;
import quarry.meta.storage.StoreDroppedException;
import quarry.meta.storage.UnusableFolderException;
import quarry.meta.storage.bulk.StoreBuilder;

/**
 * Runs a voter or a listener. When a disk or an apply fails, the node drops everything that it
 * holds in memory and opens its folder again, as a restart would, until the cause is gone.
 */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private static final Duration REOPEN_PAUSE = Duration.ofSeconds(2);

  private final NodeConfig firstConfig;

  /** A voter reads this again for each life, since it keeps its list of voters there. */
  private final @Nullable Path configFile;

  private final @Nullable Path watermarkFolder;
  private final CompletableFuture<Boolean> stopAsked = new CompletableFuture<>();

  private final AccessChoice accessChoice = new AccessChoice();
  private final FailureNotice notice = new FailureNotice(accessChoice);
  private long diskErrors;
  private boolean hasFailed;

  /** Whether the last life ended because {@code bootstrap} has made this voter a founder. */
  private boolean isFounding;

  private Node(NodeConfig firstConfig, @Nullable Path configFile, @Nullable Path watermarkFolder) {
    this.watermarkFolder = watermarkFolder;
    this.firstConfig = firstConfig;
    this.configFile = configFile;
  }

  /**
   * Creates the data folder of a new cluster's voter. Neither a restart nor a lost disk needs it.
   */
  public static void format(NodeConfig config) throws IOException {
    ReplicaStorage.format(voterStorage(config), store -> {});
  }

  /**
   * As {@link #format}, but the cluster begins with the source's rows. Give every voter the same.
   * Listeners may be among the nodes, and then need no copy from a voter.
   *
   * @param watermarkFolders by voter id. The watermarks that are there now will not count against
   *     the new folders
   */
  public static StoreBuilder.Built load(
      List<NodeConfig> nodes,
      Map<String, Path> watermarkFolders,
      BulkSource source,
      BulkLoad.Sharing sharing)
      throws IOException {
    List<StorageOptions> folders = new ArrayList<>();
    for (NodeConfig node : nodes) {
      Path watermarks = watermarkFolders.get(node.id());
      folders.add(
          watermarks == null ? newStorage(node) : newStorage(node).withWatermarkIn(watermarks));
    }
    return BulkLoad.run(folders, source, sharing);
  }

  /** Lets {@link #load} replace a listener's folder, or a voter's if it has never run. */
  public static void discardIfUnused(NodeConfig config) throws IOException {
    if (config.role() == NodeConfig.Role.VOTER) {
      NewVoter.discardIfUnused(voterStorage(config));
    } else {
      BulkLoad.discardListener(newStorage(config));
    }
  }

  private static StorageOptions newStorage(NodeConfig config) {
    return config.role() == NodeConfig.Role.VOTER
        ? voterStorage(config)
        : new Sizing(config).storage();
  }

  private static StorageOptions voterStorage(NodeConfig config) {
    if (config.voters().stream().noneMatch(voter -> voter.id().equals(config.id()))
        || config.role() != NodeConfig.Role.VOTER) {
      throw new IllegalArgumentException(
          "only a new cluster's first voters are created; start " + config.id() + " as it is");
    }
    return new Sizing(config).storage().withVotersAdded(config.votersAdded());
  }

  /**
   * Runs until the process is asked to stop.
   *
   * @param watermarkFolder where a voter keeps its watermark
   * @throws IOException if the configuration, the folder or a port cannot be used
   */
  public static void run(Path configFile, Path watermarkFolder, Vouching vouching)
      throws IOException {
    run(new Node(NodeConfig.read(configFile), configFile, watermarkFolder), vouching);
  }

  /** Runs a listener, which needs no file, until the process is asked to stop. */
  public static void runListener(NodeConfig config) throws IOException {
    run(new Node(config, null, null), Vouching.NONE);
  }

  private static void run(Node node, Vouching vouching) throws IOException {
    Sockets.requireEpoll();
    Sizing sizing = new Sizing(node.firstConfig);
    ThreadPlacement.start(sizing.isVoter(), sizing.isVoter() ? 0 : sizing.requestLoops());
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  node.stopAsked.complete(true);
                  stopped.join();
                }));
    try {
      node.awaitOwnAddress();
      for (Vouching now = vouching; !node.stopAsked.isDone(); now = now.afterFailure()) {
        NodeConfig config;
        try {
          config = node.currentConfig();
        } catch (IOException e) {
          // It was read at the start, and may share the disk that is failing.
          LOG.error("Cannot read {}, and will try again: {}", node.configFile, e.toString());
          node.pause();
          continue;
        }
        node.live(config, now).ifPresent(failure -> node.onFailure(config, failure));
        if (node.isFounding) {
          node.becomeFounder(config);
        } else {
          node.pause();
        }
      }
    } finally {
      node.notice.withdraw();
      stopped.complete(true);
    }
  }

  private void becomeFounder(NodeConfig config) throws IOException {
    isFounding = false;
    if (NewVoter.foundIfEmpty(voterStorage(config))) {
      LOG.info("{} is now a founder of a new cluster", config.id());
    }
  }

  /** A disk error that outlasts a reopening may be a bad sector, which no reopening mends. */
  private void onFailure(NodeConfig config, Throwable failure) {
    hasFailed = true;
    notice.show(config, failure);
    if (isDiskError(failure) && ++diskErrors % 2 == 0) {
      try {
        BadSectors.setAside(new Sizing(config).storage(), stopAsked::isDone);
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Cannot look for bad sectors in {}: {}", config.dataDir(), e.toString());
      }
    }
  }

  /** Neither Java nor RocksDB passes on the error's number. */
  private static boolean isDiskError(@Nullable Throwable failure) {
    return failure != null
        && (String.valueOf(failure.getMessage()).contains("Input/output error")
            || isDiskError(failure.getCause()));
  }

  /** A new machine's name may be published only after its processes have started. */
  private void awaitOwnAddress() {
    while (!stopAsked.isDone()) {
      try {
        Dialing.lookUp(firstConfig.listen());
        return;
      } catch (UnknownHostException e) {
        LOG.warn("Cannot listen on {} until its name has an address", firstConfig.listen());
        pause();
      }
    }
  }

  private void pause() {
    stopAsked
        .copy()
        .completeOnTimeout(false, REOPEN_PAUSE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private NodeConfig currentConfig() throws IOException {
    return configFile == null ? firstConfig : NodeConfig.read(configFile);
  }

  /** One life: from opening the folder until the node is stopped or fails. Returns the failure. */
  private Optional<Throwable> live(NodeConfig config, Vouching vouching) throws IOException {
    try (OpenParts openParts = new OpenParts()) {
      Access access;
      try {
        access = openParts.keep(accessChoice.open(config));
      } catch (IOException e) {
        if (!hasFailed) {
          throw e;
        }
        LOG.error("Cannot read this node's keys, and will try again: {}", e.toString());
        return Optional.of(e);
      }
      ReplicaHost host;
      try {
        UpgradePath.check(config, access);
        host = new ReplicaHost(config, watermarkFolder, access, vouching, openParts);
        access.keepIn(Path.of(config.dataDir()), watermarkFolder);
      } catch (UnusableFolderException e) {
        throw e;
      } catch (IOException | StoreException e) {
        LOG.error("Cannot open {}, and will try again: {}", config.dataDir(), e.toString());
        return Optional.of(e);
      }
      notice.withdraw();
      Sizing sizing = new Sizing(config);
      Auditor auditor =
          openParts.keep(
              new Auditor(
                  host.state, sizing.auditInterval(), sizing.auditRowsPerStep(), host::fail));
      if (sizing.isVoter()) {
        openParts.keep(new CommitRecorder(host.state, host.storage));
      }
      BootstrapRequests bootstrap = new BootstrapRequests(config, host);
      FrontEnds frontEnds = new FrontEnds(config, host, auditor, bootstrap, openParts);
      frontEnds.start(access);
      openParts.keep(
          new ServiceWatch(
              host.latencies,
              times -> host.core.execute(() -> host.replica.onServiceTimes(times))));
      if (host.voter != null && configFile != null) {
        openParts.keep(new VoterList(configFile, config, host.core, host.voter));
      } else if (host.voter == null) {
        openParts.keep(
            new ContactList(
                host.storage.contacts(),
                host.core,
                before -> ContactList.seedsOf(host.replica, before)));
      }
      LOG.info("{} is listening on {}", config.id(), config.listen());
      AddressWatch address =
          openParts.keep(new AddressWatch(config.listen(), frontEnds.boundAddress()));
      CompletableFuture.anyOf(stopAsked, host.failure(), bootstrap.accepted(), address.changed())
          .join();
      if (!host.failure().isDone()) {
        if (address.changed().isDone()) {
          LOG.info("Reopening, to listen on {}", address.changed().join());
        }
        isFounding = bootstrap.accepted().isDone();
        handOver(host);
        if (!isFounding) {
          frontEnds.drain();
          // A voter may have been elected meanwhile.
          handOver(host);
        }
      }
      // It may also have failed during the drain.
      if (host.failure().isDone()) {
        report(host);
        return Optional.of(host.failure().join());
      }
      return Optional.empty();
    }
  }

  private static void handOver(ReplicaHost host) {
    if (host.voter != null) {
      AutomaticHandover.awaitBeforeStop(host.core, host.voter);
    }
  }

  private static void report(ReplicaHost host) {
    Throwable failure = host.failure().join();
    if (failure instanceof Error fatal) {
      throw fatal;
    }
    if (failure instanceof StoreDroppedException) {
      LOG.warn("Reopening the data folder: {}", failure.getMessage());
      return;
    }
    LOG.error("Stopped acknowledging and reading, and will reopen the data folder", failure);
    host.condemnIfDamaged(failure);
  }
}
