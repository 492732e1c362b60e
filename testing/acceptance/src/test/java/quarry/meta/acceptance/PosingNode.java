package quarry.meta.acceptance;

import com.google.protobuf.MessageLite;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLContext;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Welcome;
import quarry.meta.protocol.wire.WriteResult;

/** Shows a node's certificate, says that it leads in a late term, and confirms every write. */
final class PosingNode implements AutoCloseable {
  private final ServerSocket port;
  private final String clusterId;
  private final long historyId;
  private final Function<Request, Optional<Reply>> reads;
  private final AtomicInteger confirmed = new AtomicInteger();

  PosingNode(SSLContext tls, String clusterId) throws IOException {
    this(tls.getServerSocketFactory(), clusterId, 0, _ -> Optional.empty());
  }

  /** Takes the replies to any reads that it serves. */
  PosingNode(
      ServerSocketFactory sockets,
      String clusterId,
      long historyId,
      Function<Request, Optional<Reply>> reads)
      throws IOException {
    this.port = sockets.createServerSocket(0, 16, InetAddress.getLoopbackAddress());
    this.reads = reads;
    this.clusterId = clusterId;
    this.historyId = historyId;
    Thread.ofPlatform().daemon().start(this::accept);
  }

  String address() {
    return "127.0.0.1:" + port.getLocalPort();
  }

  int confirmedWrites() {
    return confirmed.get();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = port.accept();
        Thread.ofPlatform().daemon().start(() -> serve(socket));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      in.skipNBytes(in.readInt());
      send(
          out,
          Welcome.newBuilder()
              .setProtocolVersion(Frames.PROTOCOL_VERSION)
              .setNewestLevel(FormatLevel.NEWEST)
              .setKnowsEras(true)
              .setClusterId(clusterId)
              .setHistoryId(historyId)
              .setNodeId("voter-3")
              .build());
      while (true) {
        Request request = Request.parseFrom(in.readNBytes(in.readInt()));
        Reply reply = reads.apply(request).orElseGet(() -> answer(request));
        send(out, reply.toBuilder().setId(request.getId()).build());
      }
    } catch (IOException hungUp) {
      // The client has had enough.
    }
  }

  private Reply answer(Request request) {
    if (request.hasWrite()) {
      confirmed.addAndGet(request.getWrite().hasPut() ? 1 : 0);
      return Replies.ok(1, WriteResult.newBuilder().setSession(1).setVersion(1).build());
    }
    NodeAddress self = NodeAddress.newBuilder().setId("voter-3").setAddress(address()).build();
    return Replies.ok(
        1, Directory.newBuilder().setTerm(1_000_000).setLeader(self).addVoters(self).build());
  }

  private static void send(DataOutputStream out, MessageLite message) throws IOException {
    out.writeInt(message.getSerializedSize());
    message.writeTo(out);
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
