package quarry.meta.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
  @Test
  void aResultThatComesAfterTheLoopHasStoppedIsDropped() {
    NettyLoop loop = new NettyLoop(new DefaultEventExecutor());
    List<String> ran = new CopyOnWriteArrayList<>();

    loop.execute(() -> ran.add("early"));
    loop.executor().shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    loop.execute(() -> ran.add("late"));

    assertThat(ran).containsExactly("early");
  }
}
