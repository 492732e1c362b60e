package quarry.meta.namespace.store;

import org.jspecify.annotations.Nullable;

/** The store failed. The replica must stop, because its state can no longer be trusted. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean damaged;

  public StoreException(String message, boolean damaged, @Nullable Throwable cause) {
    super(message, cause);
    this.damaged = damaged;
  }

  /** Whether the stored bytes are wrong, so that a restart will not help and a fresh copy will. */
  public boolean damaged() {
    return damaged;
  }
}
