package quarry.meta.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

/**
 * Whatever bytes arrive, each frame is malformed, refused with a printable reason, or valid. A
 * normal build runs the seeds; {@code JAZZER_FUZZ=1} searches from them.
 */
class FramesFuzzTest {
  static Stream<byte[]> seeds() {
    ByteString key = ByteString.copyFromUtf8("dir/é");
    ObjectRecord.Builder record =
        ObjectRecord.newBuilder()
            .setKey(key)
            .setEtag("e")
            .addUserMetadata(MetadataEntry.newBuilder().setName("n").setValue("v"));
    Batch.Builder batch =
        Batch.newBuilder().addOps(BatchOp.newBuilder().setPut(Put.newBuilder().setRecord(record)));
    NodeAddress.Builder voter = NodeAddress.newBuilder().setId("v").setAddress("[::1]:7100");
    return Stream.of(
            Request.newBuilder().setStat(Stat.newBuilder().setBucket("a\nb").setKey(key)),
            Request.newBuilder().setListObjects(ListObjects.newBuilder().setBucket("1.2.3")),
            Request.newBuilder().setWrite(Write.newBuilder().setBucket("abc").setBatch(batch)),
            Request.newBuilder().setAdmin(Admin.newBuilder().setAddVoter(voter)))
        .map(
            request -> {
              ByteBuf frame = Unpooled.buffer();
              Frames.write(frame, request.build());
              return ByteBufUtil.getBytes(frame);
            });
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "2m")
  void anyBytesAreHandled(byte[] stream) throws InvalidProtocolBufferException {
    if (stream == null) {
      return;
    }
    EmbeddedChannel channel = new EmbeddedChannel(Frames.decoder(Limits.REQUEST_BYTES));
    try {
      channel.writeInbound(Unpooled.wrappedBuffer(stream));
    } catch (DecoderException tooLong) {
      assertThat(tooLong).hasMessageContaining("frame length");
    }
    for (ByteBuf frame; (frame = channel.readInbound()) != null; frame.release()) {
      check(frame);
    }
    channel.close();
  }

  private static void check(ByteBuf frame) throws InvalidProtocolBufferException {
    Request request;
    try {
      request = Frames.parse(frame, Request.parser());
    } catch (InvalidProtocolBufferException malformed) {
      return;
    }
    Reply refusal = Validation.check(request);
    if (refusal != null) {
      assertThat(refusal.getMessage()).hasSizeBetween(1, 2000).doesNotContainPattern("\\p{Cntrl}");
      return;
    }
    long id = ~request.getId();
    ByteBuf again = Unpooled.buffer();
    Frames.writeWithId(again, request, id);
    assertThat(again.readInt()).isEqualTo(again.readableBytes());
    assertThat(Frames.parse(again, Request.parser()))
        .isEqualTo(request.toBuilder().setId(id).build());
  }
}
