package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.backup.BackupLoad;
import quarry.meta.client.ObjectInfo;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.VoterStore;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.Audit;
import quarry.meta.namespace.Loader;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.OrderedStore;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.VersionPage;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.ReplicaStorage;
import quarry.meta.storage.StorageOptions;
import quarry.meta.storage.log.FileLog;
import quarry.meta.storage.log.LogOptions;
import quarry.meta.storage.rocks.StoreOptions;
import quarry.meta.storage.runs.ListenerStore;
import quarry.meta.storage.runs.RunOptions;

/** Opens files that an earlier build wrote. A failure here means that an upgrade would fail too. */
@ParameterizedClass
@ValueSource(
    strings = {
      "0.1.0",
      "0.1.0-three-voters",
      "0.2.0",
      "0.3.0",
      "0.4.0",
      "0.5.0-level-2",
      "0.5.0",
      "0.6.0"
    })
class FixtureTest {
  private final String release;

  @TempDir Path temp;

  FixtureTest(String release) {
    this.release = release;
  }

  @BeforeEach
  void unpack() throws IOException {
    unzip(Path.of("src/test/fixtures", release + ".zip"), temp);
  }

  static void unzip(Path fixture, Path folder) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture);
        Stream<Path> files = Files.walk(zip.getPath("/"))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, folder.resolve(file.toString().substring(1)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"voter-1", "listener-1"})
  void aNodesStoreAndItsLogEachHoldTheNamespace(String id) throws IOException {
    NodeConfig config = NodeConfig.read(temp.resolve(id).resolve("node.json"));
    boolean voter = config.role() == NodeConfig.Role.VOTER;
    var options =
        new StorageOptions(
            Path.of(config.dataDir()),
            config.clusterId(),
            id,
            voter,
            LogOptions.forRetention(0, 0, voter),
            StoreOptions.SMALL,
            voter ? null : new RunOptions(1 << 20, StoreLimits.DEFAULT),
            temp.resolve("marks"));
    var host = new ReplicaStorage.Host(Runnable::run, store -> {}, Throwable::printStackTrace);
    try (ReplicaStorage storage = new ReplicaStorage(options, host)) {
      assertThat(options.folder().resolve("damaged")).doesNotExist();
      if (voter) {
        assertThat(storage.voterStore().disk()).isEqualTo(VoterStore.Disk.UNPROVEN);
        assertThat(storage.voterStore().initial().getVerified()).isTrue();
      } else if (release.startsWith("0.1.0")) {
        assertThat(storage.checkpoints().unfinishedConversion()).isNotNull();
        CompletableFuture<Boolean> converted = new CompletableFuture<>();
        storage.checkpoints().install(converted::complete);
        assertThat(converted).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
      }
      assertThat(storage.store() instanceof ListenerStore).isEqualTo(!voter);
      try (Namespace stored = open(storage.store())) {
        assertThat(
                HashChain.holds(
                    storage.log(), StateMetadata.parseFrom(stored.stateMetadata()).getPosition()))
            .isTrue();
        assertContents(stored);
      }
      try (Namespace replayed = replay(storage.log())) {
        assertContents(replayed);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"voter-1", "listener-1"})
  void aNodesFolderGivesABackup(String id) throws IOException {
    Path file = temp.resolve("rescued.qmb");
    Cli.PLAIN.ok("backup", file, "--data-dir", temp.resolve(id).resolve("data"));
    try (Namespace restored = open(restore(file))) {
      assertContents(restored);
    }
  }

  @Test
  void theBackupHoldsTheNamespace() throws IOException {
    try (Namespace restored = open(restore(temp.resolve("backup.qmb")))) {
      assertContents(restored);
    }
  }

  @Test
  void ledgerviewHoldsTheTotals() {
    Path database = temp.resolve("ledgerview/ledgerview.db");
    assertThat(Cli.PLAIN.ok("ledgerview", "usage", "--database", database).out())
        .containsPattern("photos +GLACIER +1 +1,?000")
        .containsPattern("photos +STANDARD +1 +5");
  }

  private static Namespace open(OrderedStore store) {
    return new Namespace(store, new NamespaceOptions("c", 1 << 20, System::nanoTime, () -> 1));
  }

  private static Namespace replay(FileLog log) {
    Namespace namespace = open(new MemoryStore());
    for (long index = 1; index <= log.last().getIndex(); index++) {
      CompletableFuture<List<Entry>> fetched = new CompletableFuture<>();
      log.fetch(index, index, 1, fetched::complete);
      Entry entry = fetched.join().getFirst();
      assertThat(HashChain.follows(log.positionAt(index - 1), entry)).isTrue();
      if (entry.getKind() == Entry.Kind.DATA) {
        namespace.apply(List.of(new LoggedPayload(index, entry.getPayload())), index, new byte[0]);
      }
    }
    return namespace;
  }

  private void assertContents(Namespace namespace) throws IOException {
    ObjectInfo note =
        ObjectInfo.of(ObjectRecord.parseFrom(stat(namespace, "2026/é.txt").getBody()));
    assertThat(note.body()).contains(ByteString.copyFromUtf8("hello"));
    assertThat(note.location().toStringUtf8()).isEqualTo("disk-7");
    assertThat(note.userMetadata()).isEqualTo(Map.of("owner", "ops"));
    assertThat(ObjectRecord.parseFrom(stat(namespace, "new").getBody()))
        .extracting(ObjectRecord::getSize, ObjectRecord::getEtag, ObjectRecord::getStorageClass)
        .containsExactly(1000L, "abc", "GLACIER");
    assertThat(stat(namespace, "gone").getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
    boolean hasLevelThree = release.compareTo("0.4.0") >= 0 && !release.endsWith("level-2");
    boolean hasLevelFour = release.compareTo("0.6.0") >= 0;
    assertThat(namespace.totals().objects()).isEqualTo(hasLevelFour ? 6 : hasLevelThree ? 5 : 2);
    if (hasLevelThree) {
      assertLevelThree(namespace);
    }
    if (hasLevelFour) {
      assertLevelFour(namespace);
    }
    try (Audit audit = namespace.startAudit()) {
      assertThat(audit.step(100)).isEqualTo(Audit.Verdict.MATCHES);
    }
  }

  /** The audit proves that no other row of data is missing. */
  private static void assertLevelThree(Namespace namespace) throws IOException {
    assertThat(
            BucketRecord.parseFrom(read(namespace, "stat_bucket {bucket: 'shared' details: true}")))
        .asString()
        .contains("acme", "quota_objects: 9", "count_blobs: true", "policy");
    assertThat(ObjectRecord.parseFrom(read(namespace, "stat {bucket: 'shared' key: 'second'}")))
        .asString()
        .contains("blob-1", "hello");
    assertThat(PartPage.parseFrom(read(namespace, "list_parts {bucket: 'shared' key: 'parts'}")))
        .asString()
        .contains("blob-whole");
  }

  private static void assertLevelFour(Namespace namespace) throws IOException {
    assertThat(
            VersionPage.parseFrom(read(namespace, "list_versions {bucket: 'kept'}"))
                .getVersionsList())
        .map(version -> version.getDeleteMarker() ? "marker" : version.getEtag())
        .containsExactly("current", "old", "before-versioning", "marker", "hidden");
  }

  private static ByteString read(Namespace namespace, String request) throws IOException {
    return namespace.read(TextFormat.parse(request, Request.class)).getBody();
  }

  private static Reply stat(Namespace namespace, String key) {
    Stat.Builder stat = Stat.newBuilder().setBucket("photos").setKey(ByteString.copyFromUtf8(key));
    return namespace.read(Request.newBuilder().setStat(stat).build());
  }

  private MemoryStore restore(Path backup) throws IOException {
    MemoryStore store = new MemoryStore();
    Loader loader = new Loader(store);
    long index =
        new BackupLoad(backup)
            .writeTo(
                part -> {
                  synchronized (this) {
                    part.writeTo(loader);
                  }
                });
    loader.finish(index, new byte[0]);
    return store;
  }
}
