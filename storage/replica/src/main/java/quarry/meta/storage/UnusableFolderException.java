package quarry.meta.storage;

import java.io.IOException;
import quarry.meta.listenerstore.io.HeldFolder;

/** The folder is in use, is another node's, or has a newer format. Only an operator can help. */
public final class UnusableFolderException extends IOException {
  private static final long serialVersionUID = 1;

  public UnusableFolderException(String message) {
    super(HeldFolder.withUsualNames(message));
  }
}
