package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowScope;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.state.RunningDigest;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Write;

/** An audit reads each range of keys at another index, while writes go on. */
class AuditTest {
  private final TestNode node = TestNode.with("untouched");

  static LongStream seeds() {
    return LongStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSoundStoreMatchesWhateverIsWrittenBetweenSteps(long seed) {
    assertThat(auditBesideWrites(new Random(seed))).isEqualTo(Audit.Verdict.MATCHES);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLostRowIsFoundWhateverIsWrittenBetweenSteps(long seed) {
    byte[] last = {};
    try (StoreView view = node.store.view();
        StoreCursor row = view.cursor(RowScope.DATA.first(), RowScope.DATA.end())) {
      while (row.next()) {
        last = row.copyKey();
      }
    }
    node.store.write(List.of(new Row(last, null)));

    assertThat(auditBesideWrites(new Random(seed))).isEqualTo(Audit.Verdict.DIFFERS);
  }

  /** As when the apply thread overtakes the audit's. Long keys overflow the recent changes. */
  @ParameterizedTest
  @MethodSource("seeds")
  void writesDuringAStepAreAddedOrHaveItsRangeReadAgain(long seed) {
    Random random = new Random(seed);
    write(random, 60);
    RunningDigest running = node.namespace.state().startDigest();
    int refused = 0;
    for (boolean isFirst = true, isDone = false; !isDone; isFirst = false) {
      byte[] to = RowScope.DATA.end();
      long digest = 0;
      long readAt;
      try (NamespaceView view = requireNonNull(node.namespace.state().views().acquire());
          StoreCursor row = view.rows().cursor(requireNonNull(running.end()), to)) {
        readAt = view.index();
        int left = 1 + random.nextInt(20);
        for (; left > 0 && row.next(); left--) {
          digest += new RowKey(row.copyKey()).digestWith(view.rows().get(row.copyKey()));
        }
        isDone = left > 0 || !row.next();
        to = isDone ? to : row.copyKey();
      }
      write(random, random.nextInt(10));
      for (int i = 0; isFirst && i < 1100; i++) {
        node.write(Requests.put("x".repeat(1000), "etag-" + i));
      }
      if (!running.extend(to, digest, readAt)) {
        refused++;
        isDone = false;
      }
    }

    assertThat(refused).isOne();
    assertThat(running.finish())
        .isEqualTo(new RunningDigest.Result(node.namespace.appliedIndex(), true));
  }

  /** Reading a dozen rows takes as long as the writes that overflow the recent changes. */
  @Test
  void stepsThatWritesKeepOvertakingGetShorter() {
    write(new Random(1), 200);
    Audit audit = node.namespace.startAudit();
    node.store.beforeEachRow(
        () -> {
          for (int i = 0; i < 80; i++) {
            node.write(Requests.put("x".repeat(1000), "etag-" + i));
          }
        });

    Audit.Verdict verdict = Audit.Verdict.RUNNING;
    for (int step = 0; step < 30 && verdict == Audit.Verdict.RUNNING; step++) {
      verdict = audit.step(20);
    }

    assertThat(verdict).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void belowLevel4ItEndsThoughInlineBodiesAreReplacedAtEveryStep() {
    node.formatLevel = FormatLevel.FOURTH - 1;

    for (int seed = 0; seed < 20; seed++) {
      assertThat(auditBesideWrites(new Random(seed))).isEqualTo(Audit.Verdict.MATCHES);
    }
  }

  @Test
  void belowLevel4ItFindsALostRowThoughAnInlineBodyIsRemoved() {
    node.formatLevel = FormatLevel.FOURTH - 1;
    node.write(put("body", 0, 10));
    node.write(put("long", 500, 0));
    node.write(put("lost", 0, 0));
    Audit audit = node.namespace.startAudit();

    node.write(Requests.delete("long"));
    assertThat(audit.step(1)).isEqualTo(Audit.Verdict.RUNNING);
    node.write(Requests.delete("body"));
    byte[] lost =
        Keys.object(ByteString.copyFromUtf8(Requests.BUCKET), ByteString.copyFromUtf8("lost"));
    node.store.write(List.of(new Row(lost, null)));
    assertThat(audit.step(100)).isEqualTo(Audit.Verdict.DIFFERS);
  }

  @Test
  void aLaterAuditEndsAnEarlierOne() {
    Audit earlier = node.namespace.startAudit();

    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);

    assertThat(earlier.step(100)).isEqualTo(Audit.Verdict.UNCHECKED);
  }

  private Audit.Verdict auditBesideWrites(Random random) {
    write(random, 60);
    Audit audit = node.namespace.startAudit();
    Audit.Verdict verdict;
    do {
      write(random, random.nextInt(10));
      verdict = audit.step(1 + random.nextInt(5));
    } while (verdict == Audit.Verdict.RUNNING);
    return verdict;
  }

  private void write(Random random, int count) {
    for (int i = 0; i < count; i++) {
      String key = "k" + random.nextInt(50);
      Write.Builder write =
          random.nextInt(4) == 0
              ? Requests.delete(key)
              : put(key, random.nextInt(2) * random.nextInt(300), random.nextInt(3) * 20);
      assertThat(node.write(write).getError()).isEqualTo(ErrorCode.OK);
    }
  }

  private static Write.Builder put(String key, int attributeBytes, int bodyBytes) {
    Write.Builder write = Requests.put(key, "etag");
    ObjectRecord.Builder record = write.getPutBuilder().getRecordBuilder();
    record.setAttributes(ByteString.copyFrom(new byte[attributeBytes]));
    if (bodyBytes > 0) {
      record.clearLocation().setSize(bodyBytes).setBody(ByteString.copyFrom(new byte[bodyBytes]));
    }
    return write;
  }
}
