package quarry.meta.listenerstore.run;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Two CRCs with different polynomials: 64 bits, both computed by the processor. */
public final class FileChecksum {
  private final CRC32C high = new CRC32C();
  private final CRC32 low = new CRC32();

  public FileChecksum update(byte[] bytes, int length) {
    high.update(bytes, 0, length);
    low.update(bytes, 0, length);
    return this;
  }

  public long value() {
    return high.getValue() << Integer.SIZE | low.getValue();
  }
}
