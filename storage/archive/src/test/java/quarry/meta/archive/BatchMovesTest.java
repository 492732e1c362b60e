package quarry.meta.archive;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/** Several writes in one entry, all of one location. */
class BatchMovesTest {
  private static final ObjectRecord RECORD =
      ObjectRecord.newBuilder().setLocation(copyFromUtf8("blob")).build();

  @Test
  void onlyTheLastHolderOfAMovedBlobCountsAsDeleted() throws IOException {
    assertThat(deletedIn(put("a"), put("b"), delete("a"))).isEmpty();
    assertThat(deletedIn(put("a"), put("b"), delete("a"), delete("b"))).containsExactly("b");
    assertThat(deletedIn(put("a"), delete("a"), put("b"), delete("b"))).containsExactly("b");
    assertThat(deletedIn(delete("a"), put("b"), put("c"), delete("b"))).isEmpty();
  }

  @Test
  void otherDeletesAreNoMoves() throws IOException {
    assertThat(deletedIn(put("a"), delete("a"))).containsExactly("a");
    assertThat(deletedIn(delete("a"), delete("b"))).containsExactly("a", "b");
    assertThat(deletedIn(delete("a"), put("b").setBy("another"))).containsExactly("a");
    assertThat(deletedIn(delete("a"), put("b").setBefore(RECORD))).containsExactly("a");
    assertThat(deletedIn(delete("a"), put("b").setAfter(RECORD.toBuilder().setSize(1))))
        .containsExactly("a");
    assertThat(deletedIn(delete("a"), put("b").setAfter(RECORD.toBuilder().setEtag("e"))))
        .containsExactly("a");
    ObjectRecord inline = ObjectRecord.getDefaultInstance();
    assertThat(deletedIn(delete("a").setBefore(inline), put("b").setAfter(inline)))
        .containsExactly("a");
  }

  private static List<String> deletedIn(Change.Builder... changes) throws IOException {
    ChangeEntry.Builder entry = ChangeEntry.newBuilder().setIndex(1);
    List.of(changes).forEach(entry::addChanges);
    Deletions deletions = new Deletions(0, 1, null, SharedLocations.SKIP);
    return new BatchMoves(deletions, "logs", _ -> false)
        .asRenames(entry.build()).getChangesList().stream()
            .filter(change -> deletions.include(1, change))
            .map(change -> change.getKey().toStringUtf8())
            .toList();
  }

  private static Change.Builder put(String key) {
    return Change.newBuilder().setBucket("logs").setKey(copyFromUtf8(key)).setAfter(RECORD);
  }

  private static Change.Builder delete(String key) {
    return put(key).clearAfter().setBefore(RECORD);
  }
}
