package quarry.meta.faults.inject;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.BiPredicate;
import quarry.meta.protocol.wire.Hello;

/** One connection through a proxy. Its first frame says who is calling. */
final class Connection {
  private static final int CHUNK_BYTES = 32 << 10;

  private final Network network;
  private final Socket caller;
  private final Socket node = new Socket();
  private final String nodeId;
  private volatile String callerId = Network.CLIENTS;

  /** While set, nothing passes, whatever the rules say. */
  volatile boolean held;

  Connection(Network network, Socket caller, String nodeId) {
    this.network = network;
    this.caller = caller;
    this.nodeId = nodeId;
  }

  /** Carries bytes both ways until either side ends. */
  void run(InetSocketAddress address) {
    try {
      DataInputStream in = new DataInputStream(caller.getInputStream());
      byte[] frame = in.readNBytes(in.readInt());
      Hello hello = Hello.parseFrom(frame);
      callerId = hello.hasPeer() ? hello.getPeer().getNodeId() : Network.CLIENTS;
      network.pass(callerId, nodeId, this);
      caller.setTcpNoDelay(true);
      node.setTcpNoDelay(true);
      node.connect(new InetSocketAddress(address.getHostString(), address.getPort()));
      ByteBuffer greeting = ByteBuffer.allocate(Integer.BYTES + frame.length);
      node.getOutputStream().write(greeting.putInt(frame.length).put(frame).array());
    } catch (IOException | InterruptedException ended) {
      close();
      return;
    }
    Thread.startVirtualThread(() -> pump(node, caller, nodeId, callerId));
    pump(caller, node, callerId, nodeId);
  }

  boolean joins(BiPredicate<String, String> link) {
    return link.test(callerId, nodeId) || link.test(nodeId, callerId);
  }

  boolean isOpen() {
    return !caller.isClosed();
  }

  void close() {
    try (caller) {
      node.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void pump(Socket source, Socket sink, String from, String to) {
    byte[] chunk = new byte[CHUNK_BYTES];
    try {
      for (int count = 0; count >= 0; ) {
        count = read(source, chunk, 0);
        // Even the end of a connection is news that a cut holds back.
        boolean wasHeld = network.pass(from, to, this);
        // All that was held arrives together, before a reply can reset a connection that has ended.
        int more = 0;
        if (wasHeld && count > 0 && source.getInputStream().available() > 0) {
          more = read(source, chunk, count);
          // Some of it may have been sent under a cut or a delay that came meanwhile.
          network.pass(from, to, this);
        }
        sink.getOutputStream().write(chunk, 0, Math.max(count, 0) + Math.max(more, 0));
      }
      close();
    } catch (IOException | InterruptedException ended) {
      close();
    }
  }

  private static int read(Socket source, byte[] chunk, int offset) {
    try {
      InputStream in = source.getInputStream();
      return in.read(chunk, offset, chunk.length - offset);
    } catch (IOException reset) {
      return -1;
    }
  }
}
