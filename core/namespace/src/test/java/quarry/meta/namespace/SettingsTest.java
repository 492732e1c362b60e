package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.op.ChangeSettingsOp;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.namespace.write.op.WriteOps;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class SettingsTest {
  private final TestNode node = TestNode.with("k");

  @Test
  void settingsSurviveARestartAndStayOutOfTheDigest() {
    node.edit(now -> now.with("a/1", utf8("x")).with("a/2", utf8("y")).with("b", utf8("z")));
    node.edit(now -> now.without("a/1").with("a/é", ByteString.EMPTY));
    node.flushAndRestart();

    assertThat(node.namespace.settings().under("a/"))
        .isEqualTo(Map.of("2", utf8("y"), "é", ByteString.EMPTY));
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void anEditSeesThoseDecidedBeforeItAndIsAnsweredOnlyOnceCommitted() {
    CompletableFuture<Reply> first = new CompletableFuture<>();
    node.pipeline.submit(edit(now -> now.with("a/1", utf8("x")), first::complete));
    node.pipeline.submit(
        edit(now -> now.with("count", utf8("" + now.under("a/").size())), _ -> {}));
    node.finishReads();
    assertThat(first).isNotDone();
    assertThat(node.namespace.settings().get("a/1")).isNull();

    node.settle();
    assertThat(first.join().getIndex()).isEqualTo(node.log.size());
    assertThat(node.namespace.settings().get("count")).isEqualTo(utf8("1"));
  }

  @Test
  void noWriteIsDecidedAfterItsAuthorsRevocationEvenBeforeThatCommits() {
    List<ErrorCode> outcomes = new ArrayList<>();
    node.pipeline.submit(
        edit(now -> now.with(Settings.REVOKED + "gone", ByteString.EMPTY), _ -> {}));
    for (String keyId : List.of("gone", "valid")) {
      Request put =
          Requests.request(Requests.put("k", keyId)).toBuilder().setCallerKeyId(keyId).build();
      node.pipeline.submit(WriteOps.prepare(put, reply -> outcomes.add(reply.getError())));
    }
    node.settle();

    assertThat(outcomes).containsExactly(ErrorCode.ACCESS_DENIED, ErrorCode.OK);
    assertThat(node.stat("k").getEtag()).isEqualTo("valid");
  }

  @Test
  void noWriteIsDecidedAfterItsKeysSecretIsRetiredEvenBeforeThatCommits() {
    List<ErrorCode> outcomes = new ArrayList<>();
    node.pipeline.submit(
        edit(
            now ->
                now.with(Settings.SECRET + "old", utf8(Settings.RETIRED))
                    .with(Settings.SECRET + "new", utf8(Long.toString(Long.MAX_VALUE))),
            _ -> {}));
    for (String secret : List.of("old", "unnamed", "new")) {
      Request put =
          Requests.request(Requests.put("k", secret)).toBuilder().setCallerSecret(secret).build();
      node.pipeline.submit(WriteOps.prepare(put, reply -> outcomes.add(reply.getError())));
    }
    node.settle();

    assertThat(outcomes)
        .containsExactly(ErrorCode.ACCESS_DENIED, ErrorCode.ACCESS_DENIED, ErrorCode.OK);
  }

  @Test
  void anOverlapEndsByTheVotersClocksThoughNobodyLogsItsEnd() {
    long end = node.wallMillis + 60_000;
    node.edit(
        now ->
            now.with(Settings.SECRET + "old", utf8(Long.toString(end)))
                .with(Settings.SECRET + "new", utf8(Long.toString(Long.MAX_VALUE))));
    node.wallMillis = end - 1;
    assertThat(putWith("old")).isEqualTo(ErrorCode.OK);

    node.wallMillis = end;
    assertThat(putWith("old")).isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(putWith("new")).isEqualTo(ErrorCode.OK);

    node.clocksAgree = false;
    assertThat(putWith("old")).as("by one clock").isEqualTo(ErrorCode.OK);
    node.clocksAgree = true;
    node.wallMillis = end - 1000;
    assertThat(putWith("old")).as("by a log time that is ahead").isEqualTo(ErrorCode.OK);
  }

  private ErrorCode putWith(String secret) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Request put =
        Requests.request(Requests.put("k", secret)).toBuilder().setCallerSecret(secret).build();
    node.pipeline.submit(WriteOps.prepare(put, reply::complete));
    node.settle();
    return reply.join().getError();
  }

  @Test
  void noWriteOfAnAdoptedKeyIsDecidedAfterItsSetHasEnded() {
    List<ErrorCode> outcomes = new ArrayList<>();
    node.pipeline.submit(
        edit(
            now ->
                now.with(Settings.REVOKED + "adopted-0", ByteString.EMPTY)
                    .with(Settings.SECRET + "new", utf8(Long.toString(Long.MAX_VALUE))),
            _ -> {}));
    for (String set : List.of("adopted-0", "adopted-1")) {
      Request put =
          Requests.request(Requests.put("k", set)).toBuilder().setCallerSecret(set).build();
      node.pipeline.submit(WriteOps.prepare(put, reply -> outcomes.add(reply.getError())));
    }
    node.settle();

    assertThat(outcomes).containsExactly(ErrorCode.ACCESS_DENIED, ErrorCode.OK);
  }

  @Test
  void noEditOrResetIsDecidedAfterItsAdminsRevocation() {
    List<ErrorCode> outcomes = new ArrayList<>();
    node.pipeline.submit(
        edit(now -> now.with(Settings.REVOKED + "gone", ByteString.EMPTY), _ -> {}));
    node.pipeline.submit(
        new PendingWrite(
            "gone",
            new ChangeSettingsOp(now -> now.with("a", utf8("x"))),
            r -> outcomes.add(r.getError())));
    node.pipeline.submit(
        new PendingWrite("gone", new ResetTimeOp(), reply -> outcomes.add(reply.getError())));
    node.settle();

    assertThat(outcomes).containsExactly(ErrorCode.ACCESS_DENIED, ErrorCode.ACCESS_DENIED);
    assertThat(node.namespace.settings().get("a")).isNull();
  }

  @Test
  void aPinHasTheSettingsOfItsOwnIndex() {
    // A pin draws its id after it has taken its view, so the edit comes in between.
    List<Runnable> onDraw = new ArrayList<>();
    TestNode racing =
        new TestNode(
            WriteLimits.DEFAULT,
            0,
            () -> {
              if (!onDraw.isEmpty()) {
                onDraw.removeFirst().run();
              }
              return 1;
            });
    racing.edit(now -> now.with("storage-class/EARLY", ByteString.EMPTY));
    onDraw.add(() -> racing.edit(now -> now.with("storage-class/LATE", ByteString.EMPTY)));

    Reply reply = racing.read(Request.newBuilder().setOpenPin(OpenPin.newBuilder()).build());

    assertThat(reply.getIndex()).isLessThan(racing.namespace.appliedIndex());
    assertThat(Requests.body(reply, Pin.parser()).getSettingsMap())
        .containsKey("storage-class/EARLY")
        .doesNotContainKey("storage-class/LATE");
  }

  @Test
  void aRefusedEditChangesNothing() {
    Settings before = node.namespace.settings();
    Reply refused =
        node.edit(
            _ -> {
              throw new SettingsEdit.Refusal("not now");
            });
    Reply large = node.edit(now -> now.with("a", utf8("x".repeat(Settings.MAX_BYTES))));

    assertThat(refused.getMessage()).isEqualTo("not now");
    assertThat(large.getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(node.namespace.settings()).isSameAs(before);
  }

  private static PendingWrite edit(SettingsEdit edit, Consumer<Reply> done) {
    return new PendingWrite("", new ChangeSettingsOp(edit), done);
  }
}
