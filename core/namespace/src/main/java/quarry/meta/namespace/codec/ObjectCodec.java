package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Change;

/** An object's row, whose value {@link Records} lays out. */
final class ObjectCodec implements RowCodec.Streamed, RowCodec.Counted, RowCodec.Holder {
  @Override
  public ByteString location(byte[] value) {
    return Records.location(value);
  }

  @Override
  public int countedObjects(byte[] value) {
    return 1;
  }

  @Override
  public long countedBytes(byte[] value) {
    return Records.size(value);
  }

  @Override
  public int objects() {
    return 1;
  }

  @Override
  public byte[] loggedOldValue(byte[] value) {
    return Records.withoutBody(value);
  }

  @Override
  public Change.Kind kindOf(Effect effect) {
    return Change.Kind.OBJECT;
  }

  @Override
  public void writeChange(Effect effect, boolean fullEntries, ByteWriter out) {
    byte[] key = effect.key().bytes();
    int name = Keys.nameOffset(key, key.length);
    out.bytesField(Change.BUCKET_FIELD_NUMBER, key, 1, name - 2);
    out.bytesField(Change.KEY_FIELD_NUMBER, key, name, key.length - name);
    writeRecords(effect, out);
  }

  static void writeRecords(Effect effect, ByteWriter out) {
    writeRecord(Change.BEFORE_FIELD_NUMBER, effect.before(), out);
    writeRecord(Change.AFTER_FIELD_NUMBER, effect.after(), out);
  }

  private static void writeRecord(int field, byte @Nullable [] stored, ByteWriter out) {
    if (stored != null) {
      int start = out.beginMessage(field);
      Records.writeFields(stored, stored.length, true, out);
      out.endMessage(start);
    }
  }
}
