package quarry.meta.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
  /** As this product, `date`, Python and psql print it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-06T09:30:00.250Z",
        "2027-01-06T10:30:00.250+0100",
        "2027-01-06T09:30:00,250999999+00:00",
        "2027-01-06 04:30:00.250000-05:00",
        "2027-01-06 09:30:00.25+00"
      })
  void aTimeMayBePastedFromOtherTools(String text) {
    assertThat(Times.parseZoned(text)).contains(Instant.parse("2027-01-06T09:30:00.250Z"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-06T09:30:00", "2027-02-30T09:30Z", "+999999999-01-01T00:00Z"})
  void oneWithNoZoneOrThatCannotBeIsRefused(String text) {
    assertThat(Times.parseZoned(text)).isEmpty();
  }
}
