package quarry.meta.storage.rocks.lookup;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;

/**
 * The functions with which RocksDB's library wrote its tables. No Java library has its filters'
 * hash, which is a draft of XXH3.
 */
final class RocksFunctions {
  private static final String HASH = "_ZN7rocksdb6Hash64EPKcm";
  private static final String CHECKSUM =
      "_ZN7rocksdb22ComputeBuiltinChecksumENS_12ChecksumTypeEPKcm";
  private static final String LZ4 = "LZ4_decompress_safe";

  /** Bound at the first call, so a library that lacks them is never asked for them. */
  private static final class Bound {
    static final MethodHandle HASH_CALL =
        bind(
            HASH,
            FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG),
            Linker.Option.critical(true));
    static final MethodHandle CHECKSUM_CALL =
        bind(CHECKSUM, FunctionDescriptor.of(JAVA_INT, JAVA_BYTE, ADDRESS, JAVA_LONG));
    static final MethodHandle LZ4_CALL =
        bind(LZ4, FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT));

    private static MethodHandle bind(String name, FunctionDescriptor type, Linker.Option... how) {
      return Linker.nativeLinker()
          .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), type, how);
    }
  }

  private RocksFunctions() {}

  static boolean areExported() {
    RocksDB.loadLibrary();
    return Stream.of(HASH, CHECKSUM, LZ4)
        .allMatch(name -> SymbolLookup.loaderLookup().find(name).isPresent());
  }

  static long filterHash(byte[] key) {
    try {
      return (long) Bound.HASH_CALL.invokeExact(MemorySegment.ofArray(key), (long) key.length);
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  static int checksum(byte kind, MemorySegment bytes) {
    try {
      return (int) Bound.CHECKSUM_CALL.invokeExact(kind, bytes, bytes.byteSize());
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Returns whether the bytes filled {@code into} exactly. */
  static boolean expandLz4(MemorySegment bytes, MemorySegment into) {
    int length = Math.toIntExact(into.byteSize());
    try {
      return (int)
              Bound.LZ4_CALL.invokeExact(bytes, into, Math.toIntExact(bytes.byteSize()), length)
          == length;
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
  }
}
