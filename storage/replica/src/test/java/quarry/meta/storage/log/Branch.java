package quarry.meta.storage.log;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.history.EraRecorder;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.StateMetadata;

/** A cluster's log from its first entry on, as leaders write it. */
final class Branch {
  private final List<Entry> entries = new ArrayList<>();
  private final Random random;

  Branch(Random random) {
    this.random = random;
  }

  /** A log that shares this one up to an index. Its next terms are those that this one has used. */
  Branch forkAfter(long index) {
    Branch fork = new Branch(random);
    fork.entries.addAll(between(0, index));
    return fork;
  }

  Branch elect() {
    return add(1, Entry.Kind.BARRIER, ByteString.EMPTY);
  }

  Branch electInALaterTerm() {
    return add(2, Entry.Kind.BARRIER, ByteString.EMPTY);
  }

  Branch nameAStart() {
    Member member = Member.newBuilder().setStartId(bytes(8)).build();
    Membership named =
        Membership.newBuilder().setIndex(size() + 1).setFormatLevel(3).addMembers(member).build();
    return add(0, Entry.Kind.MEMBERSHIP, named.toByteString());
  }

  Branch write(int count) {
    for (int i = 0; i < count; i++) {
      add(0, Entry.Kind.DATA, bytes(200));
    }
    return this;
  }

  long size() {
    return entries.size();
  }

  List<Entry> between(long after, long last) {
    return entries.subList((int) after, (int) last);
  }

  Position at(long index) {
    return index == 0
        ? Position.getDefaultInstance()
        : HashChain.positionOf(entries.get((int) index - 1));
  }

  boolean has(Position position) {
    return position.getIndex() <= size() && at(position.getIndex()).equals(position);
  }

  StateMetadata stateAt(long index) {
    return EraRecorder.stateAfter(StateMetadata.getDefaultInstance(), between(0, index));
  }

  LongUnaryOperator eras() {
    return Lineage.of(stateAt(size()))::eraAt;
  }

  private Branch add(int terms, Entry.Kind kind, ByteString payload) {
    Position last = at(size());
    entries.add(HashChain.next(last, last.getTerm() + terms, kind, payload));
    return this;
  }

  private ByteString bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
