package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.follow.ChangePrefetcher;
import quarry.meta.follow.History;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class SharedChangesTest {
  private static final Reply COMPACTED = Replies.error(ErrorCode.CURSOR_COMPACTED, "compacted");

  private final List<CompletableFuture<Reply>> sent = new ArrayList<>();
  private final SourceReader views =
      new SourceReader(
          new SharedChanges(
              new Source() {
                @Override
                public String clusterId() {
                  return "c";
                }

                @Override
                public CompletableFuture<Reply> send(Request request) {
                  sent.add(new CompletableFuture<>());
                  return sent.getLast();
                }
              },
              new PageSpool(Path.of("unused"), 0)));

  @Test
  void viewsThatAskTogetherShareOneRequestAndAFailureIsNotKept() {
    views.changes(5, 0);
    SourceReader.Call<ChangePage> second = views.changes(5, 0);
    sent.getFirst().complete(Replies.unavailable("down"));

    assertThat(second.isDone()).isTrue();
    assertThat(views.changes(5, 0).isDone()).isFalse();
    assertThat(sent).hasSize(2);
  }

  @Test
  void aViewThatIsBehindGetsAKeptPageAndLearnsThatItIsBehind() {
    views.changes(5, 0);
    sent.getLast().complete(page(9));
    views.changes(9, 0);
    sent.getLast().complete(page(20));

    assertThat(views.changes(7, 0).get().body().getLastIndex()).isEqualTo(9);
    assertThat(views.changes(7, 0).get().index()).isEqualTo(20);
    assertThat(sent).hasSize(2);
    assertThat(views.changes(4, 0).isDone()).isFalse();
    assertThat(views.changes(20, 0).isDone()).isFalse();
  }

  @Test
  void aViewsFirstRequestGoesToTheClusterToHaveItsHashChecked() {
    views.changes(5, 0);
    sent.getLast().complete(page(9));

    assertThat(views.resume(7, 123).isDone()).isFalse();
    assertThat(sent).hasSize(2);
  }

  @Test
  void unlessAKeptPageHasThatHashAndHistory() {
    views.changes(5, 31 * 5);
    sent.getLast().complete(page(9));

    assertThat(views.resume(5, 31 * 5).get().body().getLastIndex()).isEqualTo(9);
    assertThat(views.resume(5, 123).isDone()).isFalse();
    assertThat(views.in(new History(77, 0)).resume(5, 31 * 5).isDone()).isFalse();
    assertThat(views.includingDetached().resume(5, 31 * 5).isDone()).isFalse();
  }

  @Test
  void pagesAreJoinedAsFarAsANodeHasCheckedEachLink() {
    for (long after = 5; after < 10; after++) {
      views.changes(after, after == 8 ? 0 : 31 * after);
      sent.getLast().complete(page(after + 1));
    }

    ChangePage joined = views.changes(5, 31 * 5).get().body();
    assertThat(joined.getEntriesList()).map(ChangeEntry::getIndex).containsExactly(6L, 7L, 8L);
    assertThat(joined.getLastIndex()).isEqualTo(8);
    assertThat(joined.getCursor().getHash()).isEqualTo(31 * 8);
  }

  @Test
  void aViewWithAHashDoesNotShareTheRefusalOfAGuess() {
    views.changes(5, 0);
    SourceReader.Call<ChangePage> exact = views.changes(5, 123);
    sent.getFirst().complete(COMPACTED);
    sent.getLast().complete(page(9));

    assertThat(exact.get().body().getLastIndex()).isEqualTo(9);
  }

  @Test
  void aGuessThatWasRightAndIsRefusedIsAskedForAgainWithItsHash() {
    ChangePrefetcher log = new ChangePrefetcher(views, 1, new History(0, 123));
    log.fetch();
    sent.getFirst().complete(page(2).toBuilder().setIndex(4).build());
    log.receive();
    log.next(Long.MAX_VALUE);
    log.fetch();
    sent.get(1).complete(page(3).toBuilder().setIndex(4).build());
    sent.get(2).complete(COMPACTED);
    log.receive();
    log.next(Long.MAX_VALUE);

    assertThat(log.receive()).isFalse();
    log.fetch();
    sent.get(3).complete(page(4));
    assertThat(log.receive()).isTrue();
    assertThat(log.fetchedIndex()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 6})
  void aGuessThatWaitsForADeadNodeDoesNotHoldUpTheNextPage(long reached) throws Exception {
    ChangePrefetcher log = new ChangePrefetcher(views, 1, new History(0, 123));
    log.fetch();
    take(log, 0, 3, 20);
    sent.get(1).complete(page(reached).toBuilder().setIndex(20).build());
    log.receive();
    log.next(Long.MAX_VALUE);
    int exact = sent.size();
    for (int waits = 0; log.isFetching() && waits < 200; waits++) {
      Thread.sleep(100);
    }
    log.fetch();

    take(log, exact, 9, 20);
    assertThat(log.fetchedIndex()).isEqualTo(9);
  }

  @Test
  void afterARefusedGuessNoOtherHoldsUpTheBacklog() {
    ChangePrefetcher log = new ChangePrefetcher(views, 1, new History(0, 123));
    log.fetch();
    take(log, 0, 3, 20);
    sent.get(2).complete(COMPACTED);
    take(log, 1, 8, 20);
    log.receive();
    int exact = sent.size();
    log.fetch();

    assertThat(sent).as("one request, for the next page").hasSize(exact + 1);
    take(log, exact, 12, 20);
    assertThat(sent).hasSize(exact + 2);
    take(log, exact + 1, 20, 100);
    assertThat(sent).as("guesses in a later backlog").hasSizeGreaterThan(exact + 3);
  }

  /** Answers a request with a page, uses that up, and fetches. */
  private void take(ChangePrefetcher log, int request, long lastIndex, long sourceIndex) {
    sent.get(request).complete(page(lastIndex).toBuilder().setIndex(sourceIndex).build());
    assertThat(log.receive()).isTrue();
    log.next(Long.MAX_VALUE);
    log.fetch();
  }

  private static Reply page(long lastIndex) {
    ChangeEntry.Builder entry = ChangeEntry.newBuilder().setIndex(lastIndex);
    return Replies.ok(
        lastIndex,
        ChangePage.newBuilder()
            .addEntries(entry)
            .setLastIndex(lastIndex)
            .setCursor(LogCursor.newBuilder().setHash(31 * lastIndex))
            .build());
  }
}
