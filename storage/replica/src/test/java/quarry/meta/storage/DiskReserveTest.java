package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.DiskNeed;

/** The disk has 80 MiB, so the floor is 10. */
class DiskReserveTest {
  private final DiskReserve reserve = new DiskReserve();

  @Test
  void aMergeThatUsesItsRoomMakesNoNodeShortHoweverLongItTakes() {
    for (int written = 0; written <= 30; written++) {
      assertThat(isShort(41 - written, 30, written)).isFalse();
    }
  }

  @Test
  void aNodeIsShortOnceOtherFilesTakeTheRoomOfAMergeUnderWay() {
    assertThat(isShort(19, 30, 20)).isTrue();
  }

  @Test
  void unfinishedFilesExcuseNoMoreThanTheRoomForAMerge() {
    assertThat(isShort(9, 5, 60)).isTrue();
  }

  @Test
  void oneMeasurementThatMissesAMergeIsOverlookedButThreeAreNot() {
    assertThat(isShort(11, 30, 30)).isFalse();
    assertThat(isShort(11, 30, 0)).isFalse();
    assertThat(isShort(11, 30, 0)).isFalse();
    assertThat(isShort(11, 30, 0)).isTrue();
  }

  @Test
  void everythingIsTakenBackInOrderBeforeTheNodeIsShort() {
    assertThat(
            IntStream.of(6, 4, 3, 1)
                .mapToObj(
                    spare -> new DiskReserve().judge(80 << 20, (10L + spare) << 20, 0, () -> 0)))
        .noneMatch(DiskReserve.Reading::isShort)
        .extracting(DiskReserve.Reading::takeBack)
        .containsExactly(DiskReserve.TakeBack.values());
  }

  @Test
  void aCopyThatMovesIsLeftAloneUntilTheLastStep() {
    assertThat(
            IntStream.of(14, 13, 11, 6, 4)
                .mapToObj(
                    free ->
                        new DiskReserve().judge(80 << 20, (long) free << 20, 0, () -> 0).need()))
        .containsExactly(
            DiskNeed.NEAR_RESERVE,
            DiskNeed.NEAR_RESERVE,
            DiskNeed.AT_RESERVE,
            DiskNeed.AT_RESERVE,
            DiskNeed.FILLING);
  }

  @Test
  void aShortNodeFlushesAtOnceOnlyIfThatCanFreeSomething() {
    DiskReserve.Reading disk = reserve.judge(80 << 20, 9 << 20, 0, () -> 0);

    assertThat(disk.allow(0, 1 << 30, true, false).flushBytes()).isZero();
    assertThat(disk.allow(0, 1 << 30, false, false).flushBytes()).isPositive();
  }

  @Test
  void aLogThatIsHeldForOthersStopsAFloorShortOfTheReserve() {
    DiskReserve.Reading disk = reserve.judge(80 << 20, 50 << 20, 5 << 20, () -> 0);

    long grown = disk.allow(2 << 20, 1 << 20, false, false).mostLogBytes() - (2 << 20);

    assertThat(disk.freeBytes() - grown).isEqualTo(disk.reserveBytes() + (10 << 20));
  }

  @Test
  void aNodeThatLacksMemoryReportsThatItIsShort() {
    DiskReserve.Reading ample = reserve.judge(80 << 20, 70 << 20, 0, () -> 0);

    assertThat(ample.allow(0, 1 << 30, false, false).isShort()).isFalse();
    assertThat(ample.allow(0, 1 << 30, false, true).isShort()).isTrue();
  }

  private boolean isShort(long freeMib, long storeMib, long mergingMib) {
    return reserve.judge(80 << 20, freeMib << 20, storeMib << 20, () -> mergingMib << 20).isShort();
  }
}
