package quarry.meta.namespace.store;

/** Shows the rows of another cursor, whose moves a subclass makes. */
public abstract class SteeredCursor implements StoreCursor {
  protected final StoreCursor rows;

  protected SteeredCursor(StoreCursor rows) {
    this.rows = rows;
  }

  @Override
  public final byte[] keyBuffer() {
    return rows.keyBuffer();
  }

  @Override
  public final int keyLength() {
    return rows.keyLength();
  }

  @Override
  public final byte[] valueBuffer() {
    return rows.valueBuffer();
  }

  @Override
  public final int valueLength() {
    return rows.valueLength();
  }

  @Override
  public final void close() {
    rows.close();
  }
}
