package quarry.meta.storage.log;

/** Finds the one bit whose flipping would explain a CRC32C that is wrong. */
final class FlippedBit {
  private static final int POLYNOMIAL = 0x82F63B78;

  private FlippedBit() {}

  /**
   * Returns the bit's number, from the lowest of the first byte, or -1. Of messages that are wrong
   * in some other way, one in {@code 2^29 / bytes} has such a bit by chance.
   *
   * @param difference the checksum as stored, XOR that of the bytes as they are
   */
  static long find(int difference, int bytes) {
    int effect = 1;
    for (long bit = 8L * bytes - 1; bit >= 0; bit--) {
      effect = effect >>> 1 ^ (-(effect & 1) & POLYNOMIAL);
      if (effect == difference) {
        return bit;
      }
    }
    return -1;
  }
}
