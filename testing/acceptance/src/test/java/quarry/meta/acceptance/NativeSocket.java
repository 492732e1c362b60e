package quarry.meta.acceptance;

import com.google.protobuf.MessageLite;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import javax.net.SocketFactory;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A connection to a node's native port that sends each request exactly as it is given. */
final class NativeSocket implements AutoCloseable {
  private final Socket socket;

  NativeSocket(SocketFactory sockets, String address) throws IOException {
    this(sockets, address, FormatLevel.NEWEST);
  }

  NativeSocket(SocketFactory sockets, String address, int newestLevel) throws IOException {
    this(sockets, address, Hello.newBuilder().setNewestLevel(newestLevel));
  }

  NativeSocket(SocketFactory sockets, String address, Hello.Builder hello) throws IOException {
    URI uri = URI.create("tcp://" + address);
    socket = sockets.createSocket(uri.getHost(), uri.getPort());
    socket.setSoTimeout(30_000);
    send(hello.setProtocolVersion(Frames.PROTOCOL_VERSION).build());
    readFrame();
  }

  Reply ask(Request.Builder request) throws IOException {
    send(request.build());
    return receive();
  }

  /** Asks the leader for the pass that an operator's request needs, and sets it. */
  Request.Builder withPass(Request.Builder request) throws IOException {
    return request.setDecideBy(
        ask(request.setDecideBy(LeaderTime.getDefaultInstance())).getLeaderTime());
  }

  /** Sends them in one write. */
  void send(MessageLite... messages) throws IOException {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (MessageLite message : messages) {
      new DataOutputStream(frames).writeInt(message.getSerializedSize());
      message.writeTo(frames);
    }
    frames.writeTo(socket.getOutputStream());
  }

  Reply receive() throws IOException {
    return Reply.parseFrom(readFrame());
  }

  private byte[] readFrame() throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
