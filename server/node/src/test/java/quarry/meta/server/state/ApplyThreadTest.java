package quarry.meta.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;

class ApplyThreadTest {
  @Test
  void nothingCountsAsAppliedFromTheBatchThatFailedOnward() throws Exception {
    Entry good =
        HashChain.next(Position.getDefaultInstance(), 1, Entry.Kind.BARRIER, ByteString.EMPTY);
    Entry bad = after(good, Entry.Kind.DATA, "not a payload");
    Entry later = after(bad, Entry.Kind.BARRIER, "");
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    List<Entry> reported = new CopyOnWriteArrayList<>();
    NamespaceOptions options = new NamespaceOptions("cluster", 0, () -> 0, () -> 0);

    try (CurrentNamespace state =
        new CurrentNamespace(new MemoryStore(), options, failure::complete)) {
      try (ApplyThread thread = new ApplyThread(state, Runnable::run, failure::complete)) {
        thread.apply(List.of(good, bad), stateMetadataAt(bad), () -> reported.add(bad));
        assertThat(failure.get(1, TimeUnit.MINUTES)).isInstanceOf(RuntimeException.class);
        thread.apply(List.of(later), stateMetadataAt(later), () -> reported.add(later));
      }

      assertThat(reported).isEmpty();
      assertThat(state.appliedIndex()).isZero();
    }
  }

  private static Entry after(Entry previous, Entry.Kind kind, String payload) {
    return HashChain.next(
        HashChain.positionOf(previous), 1, kind, ByteString.copyFromUtf8(payload));
  }

  private static StateMetadata stateMetadataAt(Entry entry) {
    return StateMetadata.newBuilder().setPosition(HashChain.positionOf(entry)).build();
  }
}
