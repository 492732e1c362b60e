package quarry.meta.namespace.read;

import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.StoreView;

/** Stands in for the store where a read must not wait: any use of it abandons the read. */
final class NoDisk implements StoreView {
  static final NoDisk INSTANCE = new NoDisk();

  /** Has no stack trace, because it is expected and always caught. */
  static final class NeedsDiskException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NeedsDiskException() {
      super(null, null, false, false);
    }
  }

  private NoDisk() {}

  @Override
  public byte[] get(byte[] key) {
    throw new NeedsDiskException();
  }

  @Override
  public Cursor cursor(byte[] from, byte[] to) {
    throw new NeedsDiskException();
  }

  @Override
  public void close() {}
}
