package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;

class InFlightTest {
  private final InFlight inFlight = new InFlight();

  @Test
  void aSearchForSlowReadsLooksAtNoWrite() {
    Attempt write = send(Request.newBuilder().setWrite(Write.getDefaultInstance()));
    Attempt read = send(Request.newBuilder().setStat(Stat.getDefaultInstance()));
    List<Attempt> seen = new ArrayList<>();

    inFlight.readsSentBy(0, seen::add);
    assertThat(seen).containsExactly(read);
    assertThat(inFlight.sentBy(0, each -> true)).containsExactly(write, read);

    inFlight.remove(read);
    assertThat(inFlight.isEmpty()).isFalse();
    inFlight.remove(write);
    assertThat(inFlight.isEmpty()).isTrue();
  }

  @SuppressWarnings("NullAway") // The list never looks at an attempt's link.
  private Attempt send(Request.Builder request) {
    Call call =
        new Call(request.build(), 1) {
          @Override
          protected void complete(Reply reply, String address) {}
        };
    return inFlight.add(call, null, 0);
  }
}
