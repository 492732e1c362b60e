package quarry.meta.transfer;

import java.io.IOException;

/** A sound file that can be read in two ways. Only its author can say which is meant. */
final class UnclearFile extends IOException {
  private static final long serialVersionUID = 1;

  UnclearFile(String message) {
    super(message);
  }
}
