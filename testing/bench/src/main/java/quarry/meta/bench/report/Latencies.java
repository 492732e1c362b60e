package quarry.meta.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * A distribution of latencies in which a failed request counts as slower than any answer. Not
 * thread-safe.
 */
public final class Latencies {
  /** Stands for a refusal or a time-out. Longer than any deadline. */
  private static final long FAILED_MICROS = 100_000_000;

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Histogram micros;

  public Latencies() {
    this(new Histogram(FAILED_MICROS, SIGNIFICANT_DIGITS));
  }

  private Latencies(Histogram micros) {
    this.micros = micros;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Latencies decode(byte[] bytes) throws DataFormatException {
    return new Latencies(
        Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), FAILED_MICROS));
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    return Arrays.copyOf(out.array(), micros.encodeIntoCompressedByteBuffer(out));
  }

  void addAnswer(long nanos) {
    micros.recordValue(Math.clamp(nanos / 1000, 0, FAILED_MICROS / 2));
  }

  void addFailure() {
    micros.recordValue(FAILED_MICROS);
  }

  void add(Latencies other) {
    micros.add(other.micros);
  }

  public long failed() {
    return micros.getCountAtValue(FAILED_MICROS);
  }

  public long answered() {
    return micros.getTotalCount() - failed();
  }

  boolean isEmpty() {
    return micros.getTotalCount() == 0;
  }

  /** About 100,000 where the percentile falls on a failed request. */
  public double millisAt(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
