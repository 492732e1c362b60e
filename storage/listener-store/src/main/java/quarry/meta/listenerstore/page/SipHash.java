package quarry.meta.listenerstore.page;

import quarry.meta.protocol.rows.Words;

/**
 * SipHash-2-4 with 128 bits of output, which neither the JDK nor Guava has. Without the secret,
 * nobody can choose two inputs that collide. One thread uses an instance.
 */
final class SipHash {
  private final long secret0;
  private final long secret1;
  private long v0;
  private long v1;
  private long v2;
  private long v3;

  // The halves of the last hash.
  long low;
  long high;

  SipHash(long secret0, long secret1) {
    this.secret0 = secret0;
    this.secret1 = secret1;
  }

  /** Hashes a little-endian word that is followed by some bytes. */
  void hash(long first, byte[] bytes, int at, int length) {
    v0 = secret0 ^ 0x736f6d6570736575L;
    v1 = secret1 ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = secret0 ^ 0x6c7967656e657261L;
    v3 = secret1 ^ 0x7465646279746573L;
    absorb(first);
    int whole = length & -Long.BYTES;
    for (int done = 0; done < whole; done += Long.BYTES) {
      absorb(Words.get(bytes, at + done));
    }
    long rest = Words.first(Words.getNearEnd(bytes, at + whole), length - whole);
    absorb(rest | (length + (long) Long.BYTES) << 56);
    v2 ^= 0xee;
    low = squeeze();
    v1 ^= 0xdd;
    high = squeeze();
  }

  private void absorb(long word) {
    v3 ^= word;
    rounds(2);
    v0 ^= word;
  }

  private long squeeze() {
    rounds(4);
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void rounds(int count) {
    for (int round = 0; round < count; round++) {
      v0 += v1;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v0 = Long.rotateLeft(v0, 32);
      v2 += v3;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 += v3;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v2 = Long.rotateLeft(v2, 32);
    }
  }
}
