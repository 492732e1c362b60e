package quarry.meta.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SecondLookTest {
  private final SecondLook look = new SecondLook();

  @Test
  void onlyALookSomeSecondsAfterAnotherConfirmsIt() {
    assertThat(confirmsAt(0)).isFalse();
    assertThat(confirmsAt(2)).isFalse();
    assertThat(confirmsAt(3)).isTrue();
    assertThat(confirmsAt(60)).isFalse();
  }

  @Test
  void anOldNodeInBetweenStartsItAgain() {
    assertThat(confirmsAt(0)).isFalse();
    look.forget();
    assertThat(confirmsAt(4)).isFalse();
    assertThat(confirmsAt(7)).isTrue();
  }

  private boolean confirmsAt(int second) {
    return look.confirms(SECONDS.toNanos(second));
  }
}
