package quarry.meta.transfer;

/** What one run of an import is known to have changed, for when it fails. Thread-safe. */
public final class ImportChanges {
  private long written;
  private long removed;
  private long buckets;
  private boolean classAdded;

  synchronized void add(ImportReport rows) {
    written += rows.written();
    removed += rows.removed();
  }

  synchronized void addBucket() {
    buckets++;
  }

  synchronized void addClass() {
    classAdded = true;
  }

  public synchronized boolean isAny() {
    return written + removed + buckets > 0 || classAdded;
  }

  public synchronized long written() {
    return written;
  }

  public synchronized long removed() {
    return removed;
  }

  public synchronized long buckets() {
    return buckets;
  }
}
