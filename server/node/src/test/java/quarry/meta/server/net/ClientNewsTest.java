package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.server.access.LoopbackAccess;

class ClientNewsTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();

  private int version;

  @Test
  void eachVersionIsToldOnceBeforeTheNextAnswer() {
    assertThat(framesWhileTheVersionIs(true, 7, 7, 9, 9)).containsExactly(7, 0, 0, 9, 0, 0);
  }

  @Test
  void aClientThatDidNotAskGetsOnlyAnswers() {
    assertThat(framesWhileTheVersionIs(false, 7, 9)).containsExactly(0, 0);
  }

  /** Makes a request at each version, and returns the version in each frame. */
  private List<Integer> framesWhileTheVersionIs(boolean wantsNews, int... versions) {
    List<Reply> frames = new ArrayList<>();
    ClientNews news =
        new ClientNews(
            new LoopbackAccess(Credentials.loopback("key", "secret")),
            Hello.newBuilder().setWantsNews(wantsNews).build(),
            () -> version,
            frames::add,
            call -> call.finish(Reply.getDefaultInstance()));
    for (int next : versions) {
      version = next;
      news.handle(Call.of(STAT, frames::add));
    }
    return frames.stream().map(Reply::getDirectoryVersion).toList();
  }
}
