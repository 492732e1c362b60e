package quarry.meta.server.request;

import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;

class WriteRehearsalTest {
  @Test
  void everyRehearsedWriteSucceeds() {
    Assertions.assertThatNoException().isThrownBy(() -> WriteRehearsal.run(_ -> Replies.ok(0)));
  }
}
