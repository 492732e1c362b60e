package quarry.meta.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Arrays;
import quarry.meta.protocol.budget.Costs;

/** Gathers the body of an admitted request. Every method may throw a {@link Refusal}. */
final class Upload {
  private final Exchange exchange;
  private final Admission admission;
  private byte[] body = new byte[0];
  private int length;

  /** A declared length is paid for at once, so that uploads cannot all run short half way. */
  Upload(Exchange exchange, Admission admission) {
    this.exchange = exchange;
    this.admission = admission;
    makeRoom(HttpUtil.getContentLength(exchange.head(), 0L));
  }

  void add(ByteBuf piece) {
    int bytes = piece.readableBytes();
    makeRoom((long) length + bytes);
    piece.getBytes(piece.readerIndex(), body, length, bytes);
    length += bytes;
  }

  void serve(FrontEnd frontEnd) {
    byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
    exchange.charge(Costs.PART_BYTES * frontEnd.countParts(exchange, whole));
    admission.serve().accept(whole);
    // Only the request that was made of it remains.
    exchange.refund(Costs.ofBody(body.length) - length);
  }

  private void makeRoom(long bytes) {
    if (bytes > admission.maxBodyBytes()) {
      throw admission.tooLarge().get();
    }
    if (bytes > body.length) {
      int room = (int) Math.min(Math.max(bytes, body.length * 3L / 2), admission.maxBodyBytes());
      exchange.charge(Costs.ofBody(room - body.length));
      body = Arrays.copyOf(body, room);
    }
  }
}
