package quarry.meta.ledgerview.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "007",
        "1e5",
        "1.50",
        "2027-01-02",
        "mar-2027",
        "1-june",
        "9am",
        "true",
        "=1+1",
        "1/2",
        "50%",
        "1E+5",
        "$5",
        "(5)",
        "1:30",
        "Jan/2",
        "#N/A"
      })
  void aNameThatASpreadsheetWouldChangeGetsAnApostrophe(String name) {
    assertThat(Csv.name(name)).isEqualTo("\"'" + name + "\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "logs",
        "logs-2027",
        "2027-logs",
        "marketing-1",
        "may",
        "STANDARD",
        "TIER_2",
        "HOT/COLD"
      })
  void anyOtherIsOnlyQuoted(String name) {
    assertThat(Csv.name(name)).isEqualTo("\"" + name + "\"");
  }
}
