package quarry.meta.consensus;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;

/**
 * The hash chain. An entry's hash covers its content and its predecessor's hash, so two logs that
 * share a position share everything before it. It detects accidents, not forgery.
 */
public final class HashChain {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private static final int PART_BYTES = 512 << 10;

  private HashChain() {}

  /** Makes the entry that follows a position. */
  public static Entry next(Position previous, long term, Entry.Kind kind, ByteString payload) {
    return Entry.newBuilder()
        .setIndex(previous.getIndex() + 1)
        .setTerm(term)
        .setKind(kind)
        .setHash(hash(previous, term, kind.getNumber(), payload))
        .setPayload(payload)
        .build();
  }

  /** Whether an entry is intact and was made to follow the position. */
  public static boolean follows(Position previous, Entry entry) {
    return entry.getIndex() == previous.getIndex() + 1
        && entry.getHash()
            == hash(previous, entry.getTerm(), entry.getKindValue(), entry.getPayload());
  }

  public static Position positionOf(Entry entry) {
    return Position.newBuilder()
        .setIndex(entry.getIndex())
        .setTerm(entry.getTerm())
        .setHash(entry.getHash())
        .build();
  }

  /** Whether a position is the log's base or one of its entries. */
  public static boolean holds(Log log, Position position) {
    long index = position.getIndex();
    return index >= log.base().getIndex()
        && index <= log.last().getIndex()
        && log.positionAt(index).getHash() == position.getHash();
  }

  /** Decodes an entry of kind {@code MEMBERSHIP}. */
  public static Membership membershipOf(Entry entry) {
    try {
      return Membership.parseFrom(entry.getPayload());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("entry " + entry.getIndex() + " is not a membership", e);
    }
  }

  private static long hash(Position previous, long term, int kind, ByteString payload) {
    long place = HASHER.hashLongLongLongToLong(previous.getHash(), previous.getIndex(), term);
    return HASHER.hashLongLongLongToLong(place, kind, hash(payload));
  }

  /** Copies a large payload a part at a time, which gives the same hash. */
  private static long hash(ByteString payload) {
    if (payload.size() <= PART_BYTES) {
      return HASHER.hashBytesToLong(payload.toByteArray());
    }
    HashStream64 stream = HASHER.hashStream();
    for (int at = 0; at < payload.size(); at += PART_BYTES) {
      stream.putBytes(
          payload.substring(at, Math.min(payload.size(), at + PART_BYTES)).toByteArray());
    }
    return stream.getAsLong();
  }
}
