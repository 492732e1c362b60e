package quarry.meta.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.wire.ObjectRecord;

/** Rows against one stored object. Records are in protobuf's text form. */
class VerdictTest {
  private static final String KEPT = "size:5 etag:'e' location:'disk' content_type:'t' ";
  private static final String STORED = KEPT + "storage_class:'GLACIER' modified_ms:5500";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          size:5 etag:'e'                                              | Unchanged
          size:5                                                       | Unchanged
          size:5 etag:'e' modified_ms:5000                             | Unchanged
          size:5 etag:'e' modified_ms:1000 location:'disk'             | Unchanged
          size:5 etag:'x' modified_ms:5499                             | Superseded
          deleted modified_ms:4000                                     | Superseded
          size:5 etag:'x'                                              | Unsettled
          size:6 etag:'e'                                              | Unsettled
          size:5 etag:'x' modified_ms:5500                             | Unsettled
          size:5 etag:'x' modified_ms:5000                             | Unsettled
          size:5 storage_class:'STANDARD'                              | Unsettled
          size:5 etag:'e' modified_ms:5500 location:'old'              | Unsettled
          size:5 etag:'e' modified_ms:9000 location:'old'              | Unsettled
          size:5 etag:'e' location:'old' storage_class:'STANDARD'      | Unsettled
          size:5 etag:'e' modified_ms:5500 content_type:'u'            | Unsettled
          size:5 etag:'e' user_metadata {name:'a'}                     | Unsettled
          size:5 modified_ms:6000                                      | Unsettled
          size:5 modified_ms:999000                                    | Unsettled
          size:5 etag:'e' modified_ms:6000 body:'abcde'                | Unsettled
          deleted                                                      | Unsettled
          deleted modified_ms:5000                                     | Unsettled
          """)
  void aRowThatIsNotProvablyNewerChangesNothing(String row, String verdict) throws IOException {
    assertThat(outcome(state(row), STORED).getClass().getSimpleName()).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          size:5 etag:'e' storage_class:'COLD'          | KEPT storage_class:'COLD' modified_ms:5500
          size:5 modified_ms:5000 storage_class:'COLD'  | KEPT storage_class:'COLD' modified_ms:5500
          size:5 etag:'e' modified_ms:66000 body:'abcde'| KEPT storage_class:'GLACIER' modified_ms:66000 body:'abcde'
          size:5 etag:'x' modified_ms:5501              | size:5 etag:'x' modified_ms:5501
          size:6 modified_ms:6000                       | size:6 modified_ms:6000
          deleted modified_ms:6000                      | deleted modified_ms:6000
          """)
  void aNewerRowWinsAndARowForTheSameObjectKeepsWhatItLacks(String row, String result)
      throws IOException {
    assertThat(outcome(state(row), STORED))
        .isEqualTo(
            result.equals(row)
                ? new RowOutcome.Replace()
                : new RowOutcome.Amend(state(result.replace("KEPT", KEPT))));
  }

  @ParameterizedTest
  @CsvSource({"5500, Unsettled", "5999, Unsettled", "6000, Replace", "4999, Superseded"})
  void aStoredTimeThatAnInventoryCutToItsSecondMayBeLaterThanTheRows(long rowMs, String verdict)
      throws IOException {
    KeyState row = state("size:5 etag:'x' modified_ms:" + rowMs);

    assertThat(outcome(row, KEPT + "modified_ms:5000").getClass().getSimpleName())
        .isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({"4000, 1, 0", "64000, 0, 1", "66000, 0, 1"})
  void aGapThatTwoClocksCouldExplainDoesNotOrderTwoClasses(
      long rowMs, long superseded, long unsettled) throws IOException {
    Present stored = present(KEPT + "storage_class:'GLACIER' modified_ms:65500");
    Row row = row(state("size:5 etag:'e' storage_class:'STANDARD' modified_ms:" + rowMs));

    Settlement settlement =
        Settlement.of(stored, new KeyRows(List.of(row)), Settlement.Evidence.NONE, false);

    assertThat(settlement.winner()).isNull();
    assertThat(settlement.others.report())
        .isEqualTo(new ImportReport(0, 0, 0, superseded, unsettled, 0, 0));
  }

  private static RowOutcome outcome(KeyState row, String stored) throws IOException {
    return RowOutcome.of(row(row), present(stored));
  }

  private static Present present(String text) throws IOException {
    return new Present(state(text), Present.Writer.UNKNOWN);
  }

  private static Row row(KeyState state) {
    return new Row(
        new Place(Path.of("keys.csv"), 2), state, null, Begun.at(0), Row.Standing.UNSAID);
  }

  private static KeyState state(String text) throws IOException {
    ObjectRecord record = TextFormat.parse(text.replace("deleted", ""), ObjectRecord.class);
    return new KeyState(record, text.contains("modified_ms"), text.startsWith("deleted"), false);
  }
}
