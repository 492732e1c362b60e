package quarry.meta.namespace.write;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One attempt at a write, with the rows that its decision depends on. Any thread may make it, which
 * does all the work that depends on the request alone.
 */
public final class PendingWrite {
  /** Reading this many old records would hold up the writes behind them. */
  public static final int MIN_BULK_KEYS = Limits.BULK_KEYS;

  /** Gives the caller, the write's id and its deadline. */
  final Request request;

  final WriteOp op;
  final ReadSet reads = new ReadSet();

  private final int bytes;
  private final int cost;
  private final int weight;
  private Consumer<Reply> done;

  /** Null unless its answer is to be remembered under an idempotency key. */
  final @Nullable AnswerRead answerRead;

  /** How many bytes have been counted for it in {@link OldRecordBytes}. */
  long oldBytes;

  /** Takes a validated request, and the operation that carries it out. */
  public PendingWrite(Request request, WriteOp op, Consumer<Reply> done) {
    this.request = request;
    this.op = op;
    this.done = done;
    this.bytes = op.bytes(request);
    this.answerRead = request.hasIdempotency() ? new AnswerRead(request) : null;
    op.declare(reads);
    int changed = 0;
    for (RowRead row : reads.rows()) {
      changed += row.lock == RowRead.Lock.EXCLUSIVE ? 1 : 0;
    }
    this.cost = bytes + reads.declaredBytes() / WriteLimits.MEMORY_PER_BYTE;
    this.weight = Math.max(1, changed);
  }

  /**
   * Takes an operation of an admin or of the leader itself.
   *
   * @param callerKeyId a credential that must still be valid when it is decided, or empty
   */
  public PendingWrite(String callerKeyId, WriteOp op, Consumer<Reply> done) {
    this(Request.newBuilder().setCallerKeyId(callerKeyId).build(), op, done);
  }

  public Request request() {
    return request;
  }

  /** Returns whether it is an admin's or the leader's own. Those are few, and always let in. */
  public boolean isExempt() {
    return !request.hasWrite();
  }

  /** Returns where its reply goes. */
  public Consumer<Reply> done() {
    return done;
  }

  /** Adds something to do after the reply. Call it before the write is submitted. */
  public void whenAnswered(Runnable action) {
    done = done.andThen(_ -> action.run());
  }

  /** Returns about the size of the request. */
  public int bytes() {
    return bytes;
  }

  /** Returns {@link #bytes}, plus the request bytes that would take as much memory as its keys. */
  public int cost() {
    return cost;
  }

  /** Returns how many rows it sets out to change; at least 1, so that every request counts. */
  public int weight() {
    return weight;
  }

  /**
   * Returns its {@link #weight}, or if its records are large, as many keys as would cost as much.
   */
  public long work() {
    return WriteLimits.work(weight, cost);
  }

  /** Returns whether it is a batch so large that other writes may pass it. */
  public boolean isBulk() {
    return weight >= MIN_BULK_KEYS;
  }

  /** See {@link WriteOp#isSingle}. */
  public boolean isSingle() {
    return op.isSingle();
  }

  /**
   * Loads what deciding it reads, and returns nothing of meaning. Another core made those objects,
   * so each is a wait for memory, and in a tight loop the waits overlap.
   */
  long touch() {
    long sum = request.getWriteId().getSequence() + op.touch();
    sum += request.getWrite().getReturnPrevious() ? 1 : 0;
    for (RowRead row : reads.rows()) {
      byte[] key = row.key.bytes();
      sum += key[key.length / 2] + key[key.length - 1];
    }
    return sum;
  }
}
