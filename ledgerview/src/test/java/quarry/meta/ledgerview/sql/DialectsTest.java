package quarry.meta.ledgerview.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DialectsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://localhost/db;password=secret",
        "jdbc:postgresql://localhost/db?user=u;password=secret",
        "jdbc:postgresql://localhost/db?ssl=true&user=u?password=secret",
        "jdbc:postgresql://u:secret@localhost/db",
        "jdbc:postgresql://localhost/db?user=u%26password%3Dsecret",
        "u:secret/x@localhost/db",
        "host=localhost password=secret",
        "Server=localhost;Pwd=secret",
        "u:secret@localhost/db"
      })
  void aMalformedAddressIsRefusedWithoutItsPassword(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Dialects.of(address))
        .withMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jdbc:postgresql://localhost/db?user=u&password=secret&sslpassword=secret",
        "jdbc:postgresql://localhost/db?password=secret;pwd=",
        "data/day=1/u@10:30.db"
      })
  void aSoundOneIsNamedWithoutIt(String address) {
    assertThat(Dialects.of(address).toString()).endsWith("db").doesNotContain("secret");
  }
}
