package quarry.meta.storage;

import java.io.IOException;
import quarry.meta.listenerstore.io.HeldFolder;

/** Stored data is missing or fails its checksum. Retrying cannot help; a peer's copy can. */
public final class DamagedDataException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedDataException(String message) {
    super(HeldFolder.withUsualNames(message));
  }

  public DamagedDataException(String message, Throwable cause) {
    super(HeldFolder.withUsualNames(message), cause);
  }
}
