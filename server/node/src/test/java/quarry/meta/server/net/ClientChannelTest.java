package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.ChannelBudgets;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.requests.connection.WriteDoor;

/** What a client of a small node's native port can make it hold. */
class ClientChannelTest {
  private static final int READ_BYTES = 65_536;

  private final Budget budget = new Budget(BudgetLimits.of(256 << 20, 64));
  private final List<Request> received = new ArrayList<>();
  private final ArrayDeque<Consumer<Reply>> unanswered = new ArrayDeque<>();
  private final EmbeddedChannel channel = connect();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 100, READ_BYTES})
  void requestsAreFoundHoweverTheStreamIsCut(int readBytes) {
    Request[] sent = {stat(1, 1), stat(2, 300), Request.getDefaultInstance(), stat(4, 20_000)};
    send(channel, frames(sent), readBytes);
    assertThat(received).containsExactly(sent);
    unanswered.forEach(done -> done.accept(Replies.ok(9)));
    assertThat(replies(channel)).extracting(Reply::getId).containsExactly(1L, 2L, 0L, 4L);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aFrameOfVeryManyEmptyPartsIsRefusedUnparsed() {
    Batch.Builder batch =
        Batch.newBuilder().addAllOps(Collections.nCopies(1_000_000, BatchOp.getDefaultInstance()));
    Request bomb =
        Request.newBuilder().setId(7).setWrite(Write.newBuilder().setBatch(batch)).build();
    send(channel, frames(bomb, stat(8, 1)), READ_BYTES);
    assertThat(replies(channel))
        .singleElement()
        .returns(7L, Reply::getId)
        .returns(ErrorCode.INVALID_ARGUMENT, Reply::getError);
    assertThat(received).containsExactly(stat(8, 1));
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aFrameWithoutRoomIsRefusedUnderItsIdAndNotKept() {
    EmbeddedChannel stalled = connect();
    ByteBuf large = frames(stat(1, 15 << 20));
    send(stalled, large.slice(0, 100), READ_BYTES);
    long held = budget.usedBytes();

    send(channel, frames(stat(300, 15 << 20), stat(301, Limits.REQUEST_BYTES)), READ_BYTES);
    List<Reply> refusals = replies(channel);
    assertThat(refusals).extracting(Reply::getId).containsExactly(300L, 301L);
    assertThat(refusals.get(0).getCause()).isEqualTo(Cause.OVERLOADED);
    assertThat(refusals.get(1).getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(budget.usedBytes()).isEqualTo(held).isGreaterThan(29 << 20);

    stalled.close();
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void readingStopsBeforeAFastClientHasToBeRefused() {
    while (channel.config().isAutoRead()) {
      assertThat(budget.refusals()).isZero();
      send(channel, frames(stat(1, 50_000)), READ_BYTES);
    }
    assertThat(replies(channel)).isEmpty();
    assertThat(budget.usedBytes()).isBetween(7L << 20, 9L << 20);
    unanswered.remove().accept(Replies.ok(1));
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void requestsKeepTheirMemoryUntilAnsweredEvenIfTheCallerHasLeft() {
    send(channel, frames(stat(1, 1 << 20)), READ_BYTES);
    channel.close();
    assertThat(budget.usedBytes()).isGreaterThan(1 << 20);
    unanswered.remove().accept(Replies.ok(1));
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void withoutRoomAReadIsRefusedButAWriteStillLearnsItsOutcome() {
    Reply page = Reply.newBuilder().setBody(ByteString.copyFrom(new byte[1 << 20])).build();
    while (ChannelBudgets.open(budget, new EmbeddedChannel()).replies.take(1 << 20)) {
      assertThat(budget.usedBytes()).isLessThan(budget.limits().replyBytes());
    }
    Request write = Request.newBuilder().setId(2).setWrite(Write.getDefaultInstance()).build();
    send(channel, frames(stat(1, 1), write), READ_BYTES);
    unanswered.forEach(done -> done.accept(page));
    List<Reply> replies = replies(channel);
    assertThat(replies)
        .extracting(Reply::getCause)
        .containsExactly(Cause.OVERLOADED, Cause.NO_CAUSE);
    assertThat(replies.get(1)).isEqualTo(page.toBuilder().setId(2).build());
  }

  @Test
  void aClientHearsFromTheNodeEverySecondWhileItsRequestArrives() {
    channel.freezeTime();
    ByteBuf frame = frames(stat(1, 10 * READ_BYTES));
    send(channel, frame.readSlice(READ_BYTES), READ_BYTES);
    while (frame.readableBytes() > READ_BYTES) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      assertThat(replies(channel)).as("while nothing arrives").isEmpty();
      send(channel, frame.readSlice(READ_BYTES), READ_BYTES);
      assertThat(replies(channel)).containsExactly(Reply.getDefaultInstance());
    }
    send(channel, frame, READ_BYTES);
    assertThat(received).containsExactly(stat(1, 10 * READ_BYTES));
  }

  private EmbeddedChannel connect() {
    EmbeddedChannel fresh = new EmbeddedChannel();
    fresh
        .pipeline()
        .addLast(
            new ClientChannel(
                fresh,
                ChannelBudgets.open(budget, fresh),
                WriteDoor.OPEN,
                call -> {
                  received.add(call.request());
                  unanswered.add(call::finish);
                }));
    return fresh;
  }

  private static Request stat(long id, int keyBytes) {
    Stat.Builder stat = Stat.newBuilder().setKey(ByteString.copyFrom(new byte[keyBytes]));
    return Request.newBuilder().setId(id).setStat(stat).build();
  }

  /** As the client writes them, with the id last. */
  private static ByteBuf frames(Request... requests) {
    ByteBuf out = Unpooled.buffer();
    for (Request request : requests) {
      Frames.writeWithId(out, request.toBuilder().clearId().build(), request.getId());
    }
    return out;
  }

  private static void send(EmbeddedChannel to, ByteBuf bytes, int readBytes) {
    while (bytes.isReadable()) {
      to.writeInbound(bytes.readRetainedSlice(Math.min(readBytes, bytes.readableBytes())));
    }
  }

  private static List<Reply> replies(EmbeddedChannel from) {
    from.runPendingTasks();
    List<Reply> replies = new ArrayList<>();
    for (ByteBuf part = from.readOutbound(); part != null; part = from.readOutbound()) {
      while (part.isReadable()) {
        try {
          replies.add(Frames.parse(part.readSlice(part.readInt()), Reply.parser()));
        } catch (InvalidProtocolBufferException e) {
          throw new AssertionError(e);
        }
      }
      part.release();
    }
    return replies;
  }
}
