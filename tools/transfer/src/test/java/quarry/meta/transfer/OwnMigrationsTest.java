package quarry.meta.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;

class OwnMigrationsTest {
  @ParameterizedTest
  @CsvSource({"a, abcdef", "abde, abcdef", "bcdef, abcd"})
  void onlyALastingOutageKeepsOtherBucketsFromBeingFinished(String failing, String expected) {
    QuarryException failure = QuarryException.of(Replies.unavailable("no leader"));
    List<String> tried = new ArrayList<>();

    assertThatThrownBy(
            () ->
                OwnMigrations.finishEach(
                    List.of("a", "b", "c", "d", "e", "f"),
                    bucket -> {
                      tried.add(bucket);
                      if (failing.contains(bucket)) {
                        throw failure;
                      }
                    }))
        .isSameAs(failure);

    assertThat(String.join("", tried)).isEqualTo(expected);
  }
}
