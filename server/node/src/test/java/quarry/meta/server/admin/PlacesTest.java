package quarry.meta.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private final Places places = new Places(512);

  @Test
  void floodsOfSeveralCredentialsLeaveRoomForAnAdmin() {
    assertThat(flood("first")).isEqualTo(256);
    assertThat(flood("second")).isEqualTo(128);
    assertThat(places.take("admin")).isTrue();

    places.giveBack("admin");
    IntStream.range(0, 256).forEach(_ -> places.giveBack("first"));

    assertThat(flood("second")).isEqualTo(128);
  }

  private long flood(String credential) {
    return IntStream.range(0, 1000).filter(_ -> places.take(credential)).count();
  }
}
