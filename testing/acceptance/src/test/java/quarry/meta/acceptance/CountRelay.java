package quarry.meta.acceptance;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.RevocationCount;

/** Passes connections on to a node, but itself answers the question about its revocations. */
final class CountRelay implements AutoCloseable {
  private final ServerSocket port = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final InetSocketAddress node;
  private final byte[] answer;

  CountRelay(String node, byte[] answer) throws IOException {
    this.node = Addresses.parse(node);
    this.answer = answer;
    Thread.ofVirtual().start(this::accept);
  }

  String address() {
    return "127.0.0.1:" + port.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = port.accept();
        Thread.ofVirtual().start(() -> serve(caller));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket caller) {
    try (caller) {
      byte[] first = caller.getInputStream().readNBytes(RevocationCount.MESSAGE_BYTES);
      if (RevocationCount.isQuestion(Unpooled.wrappedBuffer(first))) {
        caller.getOutputStream().write(answer);
        caller.getInputStream().readAllBytes();
        return;
      }
      Socket onward = new Socket(node.getHostString(), node.getPort());
      onward.getOutputStream().write(first);
      Thread.ofVirtual().start(() -> copy(onward, caller));
      copy(caller, onward);
    } catch (IOException hungUp) {
      // The caller will dial again.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException hungUp) {
      // Closing passes that on.
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
