package quarry.meta.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Request;

class LiveStateTest {
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void aBugInOneReadFailsOnlyThatRead() {
    assertThat(outcomeOfAReadThatThrows(new IndexOutOfBoundsException()))
        .isEqualTo(ErrorCode.INTERNAL);
    assertThat(failures).isEmpty();
  }

  @Test
  void aFailedStoreStopsTheNode() {
    StoreException failure = new StoreException("bad block", true, null);

    assertThat(outcomeOfAReadThatThrows(failure)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failures).containsExactly(failure);
  }

  /** Opening a pin draws a random id, which is the easiest place to throw from. */
  private ErrorCode outcomeOfAReadThatThrows(RuntimeException thrown) {
    LongSupplier random =
        () -> {
          throw thrown;
        };
    NamespaceOptions options = new NamespaceOptions("cluster", 0, () -> 0, random);
    try (CurrentNamespace state = new CurrentNamespace(new MemoryStore(), options, failures::add)) {
      return state
          .read(Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance()).build())
          .getError();
    }
  }
}
