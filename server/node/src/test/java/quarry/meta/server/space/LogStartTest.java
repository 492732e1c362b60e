package quarry.meta.server.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Position;

class LogStartTest {
  private static final List<Long> BYTES_UP_TO = List.of(0L, 5000L, 10_000L, 10_100L);

  private final List<Object> fetched = new ArrayList<>();

  @Test
  void itReadsNoEntryForWhichTheHeapHasNoRoom() {
    LogStart start = new LogStart(log(), 1000);
    start.poll(2);
    assertThat(fetched).isEmpty();

    start.poll(3);
    assertThat(fetched).containsExactly(3L);
  }

  private Log log() {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "coldBaseIndex" -> 0L;
              case "base" -> Position.getDefaultInstance();
              case "last" -> Position.newBuilder().setIndex(3).build();
              case "bytesUpTo" -> BYTES_UP_TO.get(((Long) arguments[0]).intValue());
              case "fetch" -> fetched.add(arguments[0]);
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return (Log)
        Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, handler);
  }
}
