package peers.others;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import peers.harness.Cluster;

/**
 * What a user of a Raft library adds to it: a sorted in-memory map and a thin network front end.
 */
abstract class EmbeddedNode {
  private final Map<byte[], byte[]> map = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  abstract void propose(byte[] command, Consumer<Boolean> done);

  /** Completes once this node has applied everything that was committed before the call. */
  abstract void readIndex(Consumer<Boolean> done);

  abstract boolean isLeader();

  static byte[] command(byte[] key, byte[] value) {
    return ByteBuffer.allocate(4 + key.length + value.length)
        .putShort((short) key.length)
        .putShort((short) value.length)
        .put(key)
        .put(value)
        .array();
  }

  /** A log entry is one or more commands, end to end. */
  final void apply(ByteBuffer entry) {
    while (entry.hasRemaining()) {
      byte[] key = new byte[entry.getShort()], value = new byte[entry.getShort()];
      entry.get(key).get(value);
      map.put(key, value);
    }
  }

  private static byte[] concatenate(List<byte[]> commands) {
    ByteBuffer entry =
        ByteBuffer.allocate(commands.stream().mapToInt(command -> command.length).sum());
    commands.forEach(entry::put);
    return entry.array();
  }

  final void serve(int node) throws IOException {
    Batcher reads =
        new Batcher(Integer.getInteger("checksInFlight", 1), (keys, done) -> readIndex(done));
    Batcher writes =
        new Batcher(
            Integer.getInteger("entriesInFlight", 1),
            (commands, done) -> propose(concatenate(commands), done));
    try (ServerSocket server =
        new ServerSocket(Cluster.clientPort(node), 16, InetAddress.getByName(Cluster.HOST))) {
      while (true) {
        new Wire(
            server.accept(),
            (wire, type, id, body) -> {
              switch (type) {
                case Wire.PUT -> propose(body, ok -> wire.send(status(ok), id, Wire.EMPTY));
                case Wire.PUT_SHARED ->
                    writes.join(body, ok -> wire.send(status(ok), id, Wire.EMPTY));
                case Wire.GET_FRESH -> readIndex(answer(wire, id, body));
                case Wire.GET_SHARED -> reads.join(body, answer(wire, id, body));
                default -> wire.send(status(isLeader()), id, Wire.EMPTY);
              }
            });
      }
    }
  }

  private Consumer<Boolean> answer(Wire wire, long id, byte[] key) {
    return ok -> wire.send(status(ok), id, ok ? map.getOrDefault(key, Wire.EMPTY) : Wire.EMPTY);
  }

  private static byte status(boolean ok) {
    return ok ? Wire.OK : Wire.FAILED;
  }
}
