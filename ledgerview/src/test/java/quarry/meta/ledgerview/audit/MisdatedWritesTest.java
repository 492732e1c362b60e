package quarry.meta.ledgerview.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;

/** Times are in s. */
class MisdatedWritesTest {
  private final MisdatedWrites writes = new MisdatedWrites(100_000);
  private long index;

  @ParameterizedTest
  @CsvSource({"112, true", "100, false"})
  void aWriteBetweenTwoResetsIsInDoubtIfTheFirstLeftPartOfAJump(int resetTo, boolean isInDoubt) {
    assertThat(writes.areShownBy(at(130).build())).isFalse();
    assertThat(writes.areShownBy(at(resetTo).build())).isFalse();
    assertThat(writes.areShownBy(at(resetTo + 1).addChanges(Change.getDefaultInstance()).build()))
        .isFalse();
    assertThat(writes.areShownBy(at(resetTo + 14).build())).isFalse();

    assertThat(writes.areShownBy(at(resetTo + 2).build())).isEqualTo(isInDoubt);
  }

  private ChangeEntry.Builder at(int second) {
    return ChangeEntry.newBuilder().setIndex(++index).setTimeMs(second * 1000L);
  }
}
