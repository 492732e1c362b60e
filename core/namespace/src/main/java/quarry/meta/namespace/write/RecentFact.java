package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.state.StoredAnswers;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Something that voters remember for at least 15 minutes. Its row lies among the {@link
 * StoredAnswers}, and expires with them. An answer's id is a hash of two parts, and these have
 * more.
 */
record RecentFact(UUID id) {
  static RecentFact freed(ByteString location) {
    return of("freed", "", location);
  }

  /** The caller has put a record with this one's size and etag, and with no data. */
  static RecentFact putWithoutData(String caller, ObjectRecord record) {
    return of("no data " + record.getSize(), caller, record.getEtagBytes());
  }

  private static RecentFact of(String kind, String caller, ByteString subject) {
    ByteBuffer hash =
        IdempotencyKeys.hash(
            ByteString.copyFromUtf8(kind), ByteString.copyFromUtf8(caller), subject);
    return new RecentFact(new UUID(hash.getLong(), hash.getLong()));
  }

  /** Returns the rows that {@link #recall} reads. */
  List<RowKey> rows(Transaction txn) {
    return rows(txn.settings());
  }

  List<RowKey> rows(Settings settings) {
    return StoredAnswers.keys(settings, id);
  }

  void remember(Transaction txn, byte[] detail) {
    txn.put(rows(txn).getFirst(), detail);
  }

  /** Returns the newest detail, or null if nothing is remembered. */
  byte @Nullable [] recall(Transaction txn) {
    return rows(txn).stream().map(txn::get).filter(Objects::nonNull).findFirst().orElse(null);
  }
}
