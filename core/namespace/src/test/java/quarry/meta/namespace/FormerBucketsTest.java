package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.BUCKET;
import static quarry.meta.namespace.Requests.createBucket;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.deleteBucket;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.utf8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

class FormerBucketsTest {
  private static final List<String> NAMES = List.of(BUCKET, "bucket-2");
  private static final List<String> PATTERNS = List.of("bucket*");
  private static final ChangeFilter FILTER =
      ChangeFilter.of(
          Request.newBuilder()
              .addAllCallerBuckets(PATTERNS)
              .setReadChanges(ReadChanges.newBuilder().setObjectModel(true))
              .build());

  private final TestNode node = new TestNode(WriteLimits.DEFAULT, 1 << 20);
  private final FormerBuckets buckets = new FormerBuckets(() -> node.namespace.reads().acquire());

  @Test
  void theNamesNextTenantGetsItsOwnChangesAndARefusalForEachEarlierOne() {
    write(createBucket(), put("secret", "e"), delete("secret"), delete("absent"), deleteBucket());
    long handedOn = node.namespace.appliedIndex();
    write(createBucket(), put("own", "e"));

    assertThat(refusedTo("heir")).hasSize(5).allMatch(index -> index <= handedOn);
  }

  @Test
  void aTenantThatTheNodeHasSeenFollowsItsBucketsThroughTheirDeletion() {
    buckets.note("owner", PATTERNS);
    write(createBucket(), put("k", "e"), delete("k"), deleteBucket(), createBucket());

    assertThat(refusedTo("owner")).isEmpty();
  }

  @Test
  void aNewCredentialGetsAllOfABucketThatIsStillThere() {
    write(createBucket(), put("k", "e"), delete("k"));

    assertThat(refusedTo("replacement")).isEmpty();
  }

  @Test
  void partsThatOutlastTheirBucketAreNotShownToItsHeir() {
    write(createBucket());
    long upload = node.namespace.totals().serial();
    write(deleteBucket(), createBucket());
    RowKey removal = UploadRows.removalKey(utf8(BUCKET), utf8("secret"), upload);
    WriteOp orphan =
        txn -> {
          txn.put(removal, PartRows.Removal.ofAll());
          return new Outcome(ErrorCode.OK, 0, 0);
        };
    node.pipeline.submit(new PendingWrite("", orphan, _ -> {}));
    node.pipeline.poll();
    for (int step = 0; step < 10 && !hasRow(removal); step++) {
      node.finishReads();
      node.commitOne();
      node.apply(1);
    }
    assertThat(hasRow(removal)).isTrue();
    buckets.note("heir", PATTERNS);
    node.drain();

    assertThat(hasRow(removal)).isFalse();
    assertThat(refusedTo("heir")).contains(node.log.getLast().index());
  }

  /** Each key is named after its bucket's life. Several writes may share an entry. */
  @Property(tries = 100)
  void noTenantSeesABucketThatEndedBeforeItCame(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Map<String, String> lives = new HashMap<>();
    List<String> ended = new ArrayList<>();
    Map<String, List<String>> hiddenFrom = new HashMap<>();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    TestNode node = new TestNode(WriteLimits.DEFAULT, 1 << 20);
    FormerBuckets buckets = new FormerBuckets(() -> node.namespace.reads().acquire());
    for (int step = 0; step < 40; step++) {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      String life = lives.get(name);
      List<Write.Builder> writes;
      if (life == null) {
        lives.put(name, "life-" + step + ".");
        writes = List.of(createBucket());
      } else if (random.nextInt(3) == 0) {
        ended.add(lives.remove(name));
        writes = List.of(deleteBucket());
      } else {
        writes = List.of(put(life, "e"), delete(life));
      }
      writes.forEach(write -> replies.add(node.submit(Requests.request(write.setBucket(name)))));
      if (random.nextInt(3) == 0) {
        node.settle();
        buckets.note("tenant " + step, PATTERNS);
        hiddenFrom.put("tenant " + step, List.copyOf(ended));
      }
    }
    node.settle();

    assertThat(replies).allMatch(reply -> reply.join().getError() == ErrorCode.OK);
    for (Map.Entry<String, List<String>> tenant : hiddenFrom.entrySet()) {
      Changes page = new Changes(0, FILTER, false, buckets.guard(tenant.getKey(), FILTER));
      for (LoggedPayload entry : node.log) {
        try {
          page.add(entry.index(), 1, entry.bytes());
        } catch (Changes.Refusal refusal) {
          assertThat(refusal.reply().getError()).isEqualTo(ErrorCode.CURSOR_COMPACTED);
        }
      }
      String seen = ChangePage.parseFrom(page.finish()).toString();
      assertThat(tenant.getValue()).noneMatch(seen::contains);
    }
  }

  private boolean hasRow(RowKey key) {
    try (NamespaceView view = requireNonNull(node.namespace.reads().acquire())) {
      return view.rows().get(key.bytes()) != null;
    }
  }

  private void write(Write.Builder... writes) {
    for (Write.Builder write : writes) {
      assertThat(node.write(write).getError()).isEqualTo(ErrorCode.OK);
    }
  }

  private List<Long> refusedTo(String keyId) {
    Changes.Guard guard = buckets.guard(keyId, FILTER);
    return node.log.stream()
        .filter(entry -> guard.refusalOf(entry.index(), Payload.decode(entry.bytes())) != null)
        .map(LoggedPayload::index)
        .toList();
  }
}
