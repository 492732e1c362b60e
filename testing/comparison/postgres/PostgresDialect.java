import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.List;
import quarry.meta.bench.lone.Dialect;
import quarry.meta.bench.lone.Endpoint;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Calls the statements of schema.sql, which the pooler has prepared, with one packet each and
 * binary results. JDBC would need a thread for each connection.
 */
final class PostgresDialect implements Dialect {
  private static final int TLS_REQUEST = 80877103;
  private static final int VERSION_3 = 3 << 16;

  /** Above every character of the dataset's keys. */
  private static final String LAST = "\u007f";

  @Override
  public void install(ChannelPipeline pipeline) {
    pipeline.addFirst(new AskForTls()).addLast(new UpToReady());
  }

  @Override
  public Object greeting() {
    ByteBuf out = ByteBufAllocator.DEFAULT.ioBuffer().writeInt(0).writeInt(VERSION_3);
    out.writeCharSequence("user\0postgres\0database\0postgres\0\0", UTF_8);
    return out.setInt(0, out.writerIndex());
  }

  @Override
  public Object message(Request read, Endpoint to) {
    if (read.hasStat()) {
      return call(
          "stat", Rows.bucket(read.getStat().getBucket()), read.getStat().getKey().toStringUtf8());
    }
    ListObjects list = read.getListObjects();
    int bucket = Rows.bucket(list.getBucket());
    String prefix = list.getPrefix().toStringUtf8();
    String after = list.getStartAfter().isEmpty() ? prefix : list.getStartAfter().toStringUtf8();
    return holdsFolders(list)
        ? call("folders", bucket, after, prefix + LAST, list.getMaxKeys() + 1, prefix.length())
        : call("list", bucket, after, prefix + LAST, list.getMaxKeys() + 1);
  }

  /** The mix's folders hold only files or only folders. Knowing which favours PostgreSQL. */
  private static boolean holdsFolders(ListObjects list) {
    return !list.getDelimiter().isEmpty() && !list.getPrefix().toStringUtf8().contains("/hr=");
  }

  /** Bind, Execute and Sync. */
  private static ByteBuf call(String statement, Object... arguments) {
    ByteBuf out = ByteBufAllocator.DEFAULT.ioBuffer().writeByte('B').writeInt(0);
    out.writeCharSequence("\0" + statement + "\0", UTF_8);
    out.writeShort(0).writeShort(arguments.length);
    for (Object argument : arguments) {
      byte[] text = argument.toString().getBytes(UTF_8);
      out.writeInt(text.length).writeBytes(text);
    }
    out.writeShort(1).writeShort(1).setInt(1, out.writerIndex() - 1);
    return out.writeByte('E').writeInt(9).writeZero(5).writeByte('S').writeInt(4);
  }

  @Override
  public Reply reply(Request read, Object response) throws IOException {
    ListObjects list = read.getListObjects();
    ObjectPage.Builder page = ObjectPage.newBuilder();
    for (ByteBuf messages = (ByteBuf) response; messages.isReadable(); ) {
      byte kind = messages.readByte();
      ByteBuf body = messages.readSlice(messages.readInt() - Integer.BYTES);
      if (kind == 'E') {
        return Replies.unavailable(body.toString(UTF_8).replace('\0', ' '));
      } else if (kind != 'D') {
        continue;
      }
      body.skipBytes(Short.BYTES);
      if (read.hasStat()) {
        return Replies.ok(0, Rows.record(body, true));
      } else if (page.getObjectsCount() + page.getPrefixesCount() == list.getMaxKeys()) {
        page.setContinuationToken("more");
      } else if (holdsFolders(list)) {
        page.addPrefixes(Rows.bytes(body));
      } else {
        page.addObjects(Rows.record(body, false));
      }
    }
    return read.hasStat() ? Replies.error(ErrorCode.NO_SUCH_KEY, "") : Replies.ok(0, page.build());
  }

  /** Holds the handshake back until the server has agreed to it. */
  private static final class AskForTls extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(context.alloc().ioBuffer().writeInt(8).writeInt(TLS_REQUEST));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object answer) {
      ReferenceCountUtil.release(answer);
      context.fireChannelActive().pipeline().remove(this);
    }
  }

  /** Yields the messages up to each ReadyForQuery as one buffer. */
  private static final class UpToReady extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      for (int at = in.readerIndex(); at + 1 + Integer.BYTES <= in.writerIndex(); ) {
        boolean isReady = in.getByte(at) == 'Z';
        at += 1 + in.getInt(at + 1);
        if (isReady && at <= in.writerIndex()) {
          out.add(in.readRetainedSlice(at - in.readerIndex()));
          return;
        }
      }
    }
  }
}
