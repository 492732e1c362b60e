package quarry.meta.requests.connection;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.write.WriteReplies;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.budget.ParseCost;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Cuts a client's stream into requests, and pays for each before it is kept. One that cannot be
 * paid for is read past and refused, and so is a write that the leader has no room for. The plain
 * reads in each piece of input go on in batches. Used on the connection's loop.
 */
final class RequestReader {
  private static final ParseCost REQUEST = ParseCost.of(Request.getDescriptor());

  /**
   * Weighing a frame takes half as long as parsing it. One this short is parsed first, and seldom
   * has to be weighed then. It cannot grow past 256 KiB, and is dropped if it cannot be paid for.
   */
  private static final int SHORT_FRAME_BYTES = 1024;

  private static final Reply TOO_LONG =
      Replies.error(
          ErrorCode.INVALID_ARGUMENT, "a request is limited to " + Limits.REQUEST_BYTES + " bytes");

  /** Where frames end up. */
  interface Sink {
    /** The sink gives the cost back to {@link ConnectionBudget#requests}. */
    void onRequest(Request request, long cost);

    /** Nothing has been paid for the batch yet. The sink releases it. */
    void onBatch(PlainReads batch);

    void onRefused(long id, Reply refusal);
  }

  private record Skipped(IdFinder id, Reply refusal) {}

  private final ConnectionBudget budget;
  private final WriteDoor door;
  private final Sink sink;
  private int length;
  private int lengthBytesSeen;

  // While a frame spans reads, one of the two is set.
  private byte @Nullable [] gathered;
  private @Nullable Skipped skipped;
  private int missing;

  /** Set only while input is being read. */
  private @Nullable PlainReads batch;

  RequestReader(ConnectionBudget budget, WriteDoor door, Sink sink) {
    this.door = door;
    this.budget = budget;
    this.sink = sink;
  }

  /** Consumes all of the input. After an exception the stream cannot be trusted. */
  void read(ByteBuf in) throws IOException {
    try {
      while (in.isReadable()) {
        if (missing > 0) {
          continueFrame(in);
        } else if (readLength(in)) {
          beginFrame(in);
        }
      }
    } finally {
      endBatch();
    }
  }

  boolean isInFrame() {
    return missing > 0;
  }

  void close() {
    if (gathered != null) {
      budget.requests.give(Costs.ofFrame(gathered.length));
      gathered = null;
    }
  }

  private boolean readLength(ByteBuf in) {
    if (lengthBytesSeen == 0 && in.readableBytes() >= Integer.BYTES) {
      length = in.readInt();
      return true;
    }
    length = length << Byte.SIZE | in.readUnsignedByte();
    lengthBytesSeen = (lengthBytesSeen + 1) % Integer.BYTES;
    return lengthBytesSeen == 0;
  }

  private void beginFrame(ByteBuf in) throws IOException {
    if (length < 0 || length > Limits.FRAME_BYTES) {
      throw new InvalidProtocolBufferException(
          "it is longer than " + Limits.FRAME_BYTES + " bytes");
    }
    if (length > Limits.REQUEST_BYTES) {
      skipped = new Skipped(new IdFinder(), TOO_LONG);
    } else if (length <= in.readableBytes()) {
      if (addToBatch(in)) {
        in.skipBytes(length);
      } else {
        byte[] bytes = Frames.scratch(length);
        in.readBytes(bytes, 0, length);
        if (!refuseUnparsed(bytes)) {
          finishWhole(bytes);
        }
      }
      return;
    } else if (budget.requests.take(Costs.ofFrame(length))) {
      gathered = new byte[length];
    } else {
      skipped = new Skipped(new IdFinder(), budget.refusal(Costs.ofFrame(length)));
    }
    missing = length;
  }

  private void continueFrame(ByteBuf in) throws IOException {
    ByteBuf piece = in.readSlice(Math.min(missing, in.readableBytes()));
    int offset = length - missing;
    missing -= piece.readableBytes();
    if (missing == 0) {
      budget.setReceiving(false);
    }
    Skipped dropped = skipped;
    byte[] bytes = gathered;
    if (dropped != null) {
      dropped.id.scan(piece);
      if (missing == 0) {
        skipped = null;
        sink.onRefused(dropped.id.found(), dropped.refusal);
      }
    } else if (bytes != null) {
      piece.readBytes(bytes, offset, piece.readableBytes());
      if (missing == 0 && (addToBatch(Unpooled.wrappedBuffer(bytes)) || refuseUnparsed(bytes))) {
        close();
      } else if (missing == 0) {
        finishGathered(bytes);
      }
    }
  }

  /** Returns false if the frame that comes next in a buffer is not a plain read. */
  private boolean addToBatch(ByteBuf frame) {
    if (batch == null) {
      batch = PlainReads.take();
    }
    PlainReads.Offer offer = batch.offer(frame, frame.readerIndex(), length);
    if (offer == PlainReads.Offer.NEEDS_ANOTHER_BATCH) {

      PlainReads next = PlainReads.take();
      offer = next.offer(frame, frame.readerIndex(), length);
      if (offer == PlainReads.Offer.ADDED) {
        endBatch();
        batch = next;
      } else {
        next.release();
      }
    }
    return offer == PlainReads.Offer.ADDED;
  }

  private void endBatch() {
    PlainReads ended = batch;
    batch = null;
    if (ended != null && ended.count() > 0) {
      sink.onBatch(ended);
    } else if (ended != null) {
      ended.release();
    }
  }

  /**
   * Returns false unless the frame is a write that the leader has no room for. A client that names
   * another's key id can only get its own write refused, or parsed in vain.
   */
  private boolean refuseUnparsed(byte[] bytes) throws IOException {
    WriteOutline write = door.isCrowded() ? WriteOutline.of(bytes, length) : null;
    if (write == null) {
      return false;
    }
    String keyId = write.forwardedFor().isEmpty() ? budget.credential() : write.forwardedFor();
    if (door.admits(keyId, write.session(), write.isBulk())) {
      return false;
    }
    budget.onWrite();
    sink.onRefused(write.id(), WriteReplies.OVERLOADED);
    return true;
  }

  private void finishWhole(byte[] bytes) throws IOException {
    Request request = length <= SHORT_FRAME_BYTES ? parse(bytes) : null;
    long parts = request == null ? 0 : Costs.partsOfCommon(request);
    long cost = Costs.ofFrame(length) + (parts > 0 ? parts * Costs.PART_BYTES : costOfParts(bytes));
    boolean paid = budget.requests.take(cost);
    if (paid && request != null) {
      sink.onRequest(request, cost);
    } else {
      finishFrame(bytes, paid, cost);
    }
  }

  private Request parse(byte[] bytes) throws IOException {
    return Request.parser().parseFrom(bytes, 0, length);
  }

  private void finishGathered(byte[] bytes) throws IOException {
    long parts = costOfParts(bytes);
    boolean paid = budget.requests.grow(parts);
    if (paid) {
      gathered = null;
    } else {
      close();
    }
    finishFrame(bytes, paid, Costs.ofFrame(length) + parts);
  }

  private long costOfParts(byte[] bytes) throws IOException {
    return REQUEST.cost(CodedInputStream.newInstance(bytes, 0, length));
  }

  private void finishFrame(byte[] bytes, boolean paid, long cost) throws IOException {
    if (!paid) {
      IdFinder id = new IdFinder();
      id.scan(Unpooled.wrappedBuffer(bytes, 0, length));
      sink.onRefused(id.found(), budget.refusal(cost));
      return;
    }
    Request request;
    try {
      request = parse(bytes);
    } catch (InvalidProtocolBufferException e) {
      budget.requests.give(cost);
      throw e;
    }
    sink.onRequest(request, cost);
  }
}
