package quarry.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Records;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

/** Turns log payloads into the change stream. */
public final class Changes {
  private Changes() {}

  /** Returns the entry's changes, of which there may be none. Any thread. */
  public static ChangeEntry decode(long index, ByteString encoded) {
    Payload payload = Payload.decode(encoded);
    ChangeEntry.Builder entry =
        ChangeEntry.newBuilder().setIndex(index).setTimeMs(payload.totals().timeMs());
    for (Effect effect : payload.effects()) {
      boolean isBucket = effect.key().bytes()[0] == Keys.BUCKET;
      entry.addChanges(isBucket ? bucketChange(effect) : objectChange(effect));
    }
    return entry.build();
  }

  private static Change bucketChange(Effect effect) {
    byte[] key = effect.key().bytes();
    return Change.newBuilder()
        .setKind(effect.after() == null ? Change.Kind.BUCKET_DELETED : Change.Kind.BUCKET_CREATED)
        .setBucket(new String(key, 1, key.length - 1, UTF_8))
        .build();
  }

  private static Change objectChange(Effect effect) {
    byte[] key = effect.key().bytes();
    int name = Keys.nameOffset(key, key.length);
    Change.Builder change =
        Change.newBuilder()
            .setBucket(new String(key, 1, name - 2, UTF_8))
            .setKey(ByteString.copyFrom(key, name, key.length - name));
    if (effect.before() != null) {
      change.setBefore(Records.decode(effect.before()));
    }
    if (effect.after() != null) {
      change.setAfter(Records.decode(effect.after()));
    }
    return change.build();
  }
}
