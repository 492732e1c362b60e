package quarry.meta.bench.load;

import com.google.protobuf.MessageLite;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.report.Op;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;

/**
 * Thousands of connections that never pipeline. The client library would gather their requests onto
 * a few connections, so these speak the native protocol themselves, without TLS.
 */
record ManyConnections(Traffic traffic) implements Subject {
  private static final int CONNECTIONS = 5000;
  private static final int TIMEOUT_MS = 10_000;

  /** Ten stats a second from each connection make 50,000 in all. */
  private static final long MEAN_PAUSE_NANOS = 100_000_000;

  @Override
  public void run() {
    Subject.runCallers(CONNECTIONS, traffic, this::call);
  }

  private void call(String node, KeyPicker picker) {
    InetSocketAddress address = Addresses.parse(node);
    try (Socket socket = new Socket()) {
      Thread.sleep(picker.random.nextLong(1000));
      socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MS);
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      exchange(socket, in, Hello.newBuilder().setProtocolVersion(Frames.PROTOCOL_VERSION).build());
      for (long due = System.nanoTime(); due - traffic.schedule.endNanos() < 0; ) {
        Thread.sleep(Duration.ofNanos(due - System.nanoTime()));
        stat(socket, in, picker.forStat());
        due += (long) (picker.random.nextExponential() * MEAN_PAUSE_NANOS);
      }
    } catch (IOException | InterruptedException e) {
      traffic.recorder.failed(Op.SUBJECT, traffic.schedule.startNanos(), e);
    }
  }

  private void stat(Socket socket, DataInputStream in, long key) throws IOException {
    Directory directory = traffic.dataset.directoryOf(key);
    long floor = traffic.history.acknowledgedIndex();
    long sent = System.nanoTime();
    byte[] reply = exchange(socket, in, Requests.stat(directory.bucket(), directory.fileKey(key)));
    traffic.onRead(
        Op.SUBJECT, sent, floor, Reply.parseFrom(reply), traffic.expectFile(directory, key));
  }

  private static byte[] exchange(Socket socket, DataInputStream in, MessageLite message)
      throws IOException {
    byte[] body = message.toByteArray();
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.length);
    socket.getOutputStream().write(frame.putInt(body.length).put(body).array());
    return in.readNBytes(in.readInt());
  }
}
