package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.wire.Change;

/** A bucket's row, which holds its creation time. */
final class BucketCodec implements RowCodec.Streamed {
  /**
   * Readers of changes know only that a bucket is created or deleted. Whatever else can change
   * about a bucket belongs in a row of another kind.
   */
  @Override
  public boolean isReplaceable() {
    return false;
  }

  @Override
  public Change.Kind kindOf(Effect effect) {
    return effect.after() == null ? Change.Kind.BUCKET_DELETED : Change.Kind.BUCKET_CREATED;
  }

  @Override
  public void writeChange(Effect effect, boolean fullEntries, ByteWriter out) {
    byte[] key = effect.key().bytes();
    byte[] created = effect.after();
    out.bytesField(Change.BUCKET_FIELD_NUMBER, key, 1, key.length - 1);
    if (fullEntries && created != null) {
      out.varintField(
          Change.CREATED_MS_FIELD_NUMBER,
          Records.decodeBucket(ByteString.EMPTY, created, created.length).getCreatedMs());
    }
  }
}
