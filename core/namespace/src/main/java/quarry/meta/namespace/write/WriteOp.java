package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * The rules of one kind of write. It names the rows that it reads, and then decides against a
 * {@link Transaction}. The pipeline does the rest for every kind alike: reading, ordering, retries,
 * deadlines, revocations, the limits on weight and space, logging and answering.
 *
 * <p>It is made on a request thread, which should do all work that depends on the request alone:
 * one thread decides for the whole cluster.
 */
public interface WriteOp {
  /** Names the rows that follow from the request alone. They are read before {@link #decide}. */
  default void declare(ReadSet reads) {}

  /**
   * Reads and changes the transaction. The changes take effect only if the outcome is OK. Any
   * outcome is logged, so that a retry gets the same answer.
   *
   * <p>Asking for a row or range that has not been read abandons the call. It is made again, on a
   * fresh transaction, once that has been read. So it must change nothing but the transaction.
   *
   * @throws WriteRefusal to refuse in words of its own. Only UNAVAILABLE leaves a retry to be
   *     decided anew
   */
  Outcome decide(Transaction txn) throws WriteRefusal;

  /** Makes the reply from the outcome alone, since a retry is answered without being decided. */
  default Reply.Builder reply(Outcome outcome) {
    return WriteReplies.to(outcome);
  }

  /** Returns more fields of the {@code WriteResult}, from the transaction in which it succeeded. */
  default ByteString unloggedResult(Transaction txn) {
    return ByteString.EMPTY;
  }

  /**
   * Whether it only opens or closes a session. Such a write has no id, and is decided even if it is
   * late or its credential is revoked.
   */
  default boolean managesSession() {
    return false;
  }

  /** Whether it changes one object outside a batch. Bulk writes slow down for such writes. */
  default boolean isSingle() {
    return false;
  }

  /** Returns about the size of its request. */
  default int bytes(Request request) {
    return request.getSerializedSize();
  }

  /** Loads the fields that {@link #decide} uses into the processor's cache, and returns any sum. */
  default long touch() {
    return 0;
  }
}
