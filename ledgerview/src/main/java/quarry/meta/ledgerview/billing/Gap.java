package quarry.meta.ledgerview.billing;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.LogPosition;

/**
 * Entries that the meter had to skip, with all that it takes to measure them later.
 *
 * @param meter as it stood before the first of them. If it is lost, it had no totals and had
 *     measured nothing of its open period. After an adoption it stands after the last of them
 * @param lastIndex of the last of them. It names the gap
 * @param firstNumber of the period that was open when they were skipped
 * @param resets how many resets of the log's time had been recorded by then
 * @param end null after an adoption, and in a gap of format 3
 */
public record Gap(
    PeriodStore.Stored meter, long lastIndex, long firstNumber, int resets, @Nullable End end) {
  /**
   * The meter's pages after the last entry, from which totals can be worked back, and the log's
   * hash at that entry or a later one.
   *
   * @param closing the entry that closed the gap's last period, once the meter has met it. Its hash
   *     proves a detached log's entries between the two
   */
  public record End(
      long hashIndex, long hash, Map<Integer, ByteString> pages, @Nullable LogPosition closing) {
    public End(long hashIndex, long hash, Map<Integer, ByteString> pages) {
      this(hashIndex, hash, pages, null);
    }
  }

  public Gap(PeriodStore.Stored meter, long lastIndex, long firstNumber, int resets) {
    this(meter, lastIndex, firstNumber, resets, null);
  }

  /** The entries after this one are wanted. */
  public long index() {
    return meter.version().index();
  }

  /**
   * Whether the entries up to the meter's own index are wanted instead: the first of an adopted
   * log.
   */
  boolean isOfAdoption() {
    return meter.state().phase() == MeterState.Phase.RESUMED && index() == lastIndex;
  }

  /** Whether no totals are known from before the entries, so that they must be worked back. */
  boolean isBackward() {
    return isOfAdoption() || meter.state().phase() == MeterState.Phase.LOST;
  }

  /** Whether filling it would measure a period again. */
  public boolean covers(ClosedPeriod period) {
    long nextIndex = Math.max(lastIndex + 1, end == null ? 0 : end.hashIndex());
    return period.number() >= firstNumber && period.firstIndex() <= nextIndex;
  }

  /** Notes the first entry after it that closed a partly measured period. */
  public Gap closedBy(LogPosition entry) {
    return end == null || end.closing() != null || entry.index() <= lastIndex
        ? this
        : new Gap(
            meter,
            lastIndex,
            firstNumber,
            resets,
            new End(end.hashIndex(), end.hash(), end.pages(), entry));
  }

  /** The positions of the cluster's log that it remembers from after its entries. */
  List<LogPosition> knownPositions() {
    if (end == null) {
      return isOfAdoption()
          ? List.of(LogPosition.ofHash(lastIndex, meter.history().hash()))
          : List.of();
    }
    LogPosition first = LogPosition.ofHash(end.hashIndex(), end.hash());
    return end.closing() == null ? List.of(first) : List.of(first, end.closing());
  }

  /** What is left of it for a meter that has got further. */
  Gap from(PeriodStore.Stored later) {
    return new Gap(later, lastIndex, firstNumber, resets, end);
  }

  /** No node tells the hash from before its log's first entry, so a later one must do. */
  Gap followedBy(long index, long hash) {
    return end == null || end.hash() != 0
        ? this
        : new Gap(meter, lastIndex, firstNumber, resets, new End(index, hash, end.pages()));
  }

  /** The part of it before a meter that has resumed within it. */
  Gap until(PeriodStore.Stored resumed) {
    long index = resumed.version().index();
    return isOfAdoption()
        ? new Gap(resumed, index, firstNumber, resets)
        : new Gap(
            meter,
            index,
            firstNumber,
            resets,
            new End(index, resumed.history().hash(), resumed.pages()));
  }
}
