package quarry.meta.ledgerview.sql.periods;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import quarry.meta.follow.History;
import quarry.meta.ledgerview.billing.Gap;
import quarry.meta.ledgerview.billing.MeterState;
import quarry.meta.ledgerview.billing.OpenPeriod;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.billing.PeriodStore;
import quarry.meta.protocol.LogPosition;

/** A gap in protobuf's encodings, without tags. Part of the format. */
public final class GapCodec {
  /**
   * In the place of a page's number. The hash and the pages of {@link Gap#end} follow the first,
   * and its closing entry the second, at which 0.5.0 stops reading.
   */
  private static final int END = -1;

  /** By their stored numbers. */
  private static final List<MeterState.Phase> PHASES =
      List.of(MeterState.Phase.MEASURING, MeterState.Phase.RESUMED, MeterState.Phase.LOST);

  private GapCodec() {}

  public static byte[] encode(Gap gap) {
    PeriodStore.Stored meter = gap.meter();
    OpenPeriod open = Objects.requireNonNull(meter.state().open());
    long[] numbers = {
      gap.index(),
      meter.history().id(),
      meter.history().hash(),
      meter.state().length().millis(),
      open.startMs(),
      open.firstIndex(),
      open.timeMs(),
      open.missingMs(),
      open.complete() ? 1 : 0,
      meter.lastEntryMs(),
      meter.closedPeriods(),
      gap.lastIndex(),
      gap.firstNumber(),
      gap.resets(),
      PHASES.indexOf(meter.state().phase())
    };
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      for (long number : numbers) {
        out.writeInt64NoTag(number);
      }
      write(meter.pages(), out);
      if (gap.end() != null) {
        out.writeInt32NoTag(END);
        out.writeInt64NoTag(gap.end().hashIndex());
        out.writeInt64NoTag(gap.end().hash());
        write(gap.end().pages(), out);
        LogPosition closing = gap.end().closing();
        if (closing != null) {
          out.writeInt32NoTag(END);
          out.writeInt64NoTag(closing.index());
          out.writeInt64NoTag(closing.hash());
        }
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(Map<Integer, ByteString> pages, CodedOutputStream out)
      throws IOException {
    for (Map.Entry<Integer, ByteString> page : pages.entrySet()) {
      out.writeInt32NoTag(page.getKey());
      out.writeBytesNoTag(page.getValue());
    }
  }

  /** Reads up to the end of the bytes, or through {@link #END}. */
  private static Map<Integer, ByteString> readPages(CodedInputStream in) throws IOException {
    Map<Integer, ByteString> pages = new HashMap<>();
    for (int number; !in.isAtEnd() && (number = in.readInt32()) != END; ) {
      pages.put(number, in.readBytes());
    }
    return pages;
  }

  public static Gap decode(byte[] bytes) {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    try {
      PeriodStore.Version version = new PeriodStore.Version(0, in.readInt64());
      History history = new History(in.readInt64(), in.readInt64());
      PeriodLength length = new PeriodLength(in.readInt64());
      OpenPeriod open =
          new OpenPeriod(
              in.readInt64(), in.readInt64(), in.readInt64(), in.readInt64(), in.readBool());
      long lastEntryMs = in.readInt64();
      long closedPeriods = in.readInt64();
      long lastIndex = in.readInt64();
      long firstNumber = in.readInt64();
      int resets = in.readInt32();
      MeterState.Phase phase = PHASES.get(in.readInt32());
      Map<Integer, ByteString> pages = readPages(in);
      Gap.End end =
          in.isAtEnd()
              ? null
              : new Gap.End(
                  in.readInt64(),
                  in.readInt64(),
                  readPages(in),
                  in.isAtEnd() ? null : LogPosition.ofHash(in.readInt64(), in.readInt64()));
      MeterState state = new MeterState(length, phase, open);
      return new Gap(
          new PeriodStore.Stored(version, history, state, lastEntryMs, pages, closedPeriods, false),
          lastIndex,
          firstNumber,
          resets,
          end);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
