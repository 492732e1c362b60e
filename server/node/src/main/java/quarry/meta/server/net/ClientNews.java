package quarry.meta.server.net;

import java.util.function.Consumer;
import java.util.function.IntSupplier;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.server.access.Access;

/**
 * Tells one client what has changed, so that it need not keep asking: the revocations, by which it
 * stops believing a revoked node, and the directory's version. An idle client is told at its next
 * request. Used on the connection's loop.
 */
final class ClientNews implements RequestHandler {
  private final Access access;
  private final RequestHandler requests;
  private final IntSupplier directoryVersion;
  private final boolean wantsNews;
  private final Consumer<Reply> send;
  private int known;
  private int toldVersion;

  ClientNews(
      Access access,
      Hello hello,
      IntSupplier directoryVersion,
      Consumer<Reply> send,
      RequestHandler requests) {
    this.access = access;
    this.directoryVersion = directoryVersion;
    this.send = send;
    this.wantsNews = hello.getWantsNews();
    this.known = hello.hasKnownRevocations() ? hello.getKnownRevocations() : Integer.MAX_VALUE;
    this.requests = requests;
  }

  /** Returns the signed list if the client lacks it, and otherwise nothing. */
  String take() {
    Revocations longer = access.revocationsBeyond(known);
    if (longer == null) {
      return "";
    }
    known = longer.keyIds().size();
    return longer.text();
  }

  @Override
  public void handle(Call call) {
    String news = wantsNews || call.request().hasDiscover() ? take() : "";
    if (wantsNews) {
      int version = directoryVersion.getAsInt();
      if (version != toldVersion || !news.isEmpty()) {
        toldVersion = version;
        send.accept(Reply.newBuilder().setDirectoryVersion(version).setRevocations(news).build());
      }
    } else if (!news.isEmpty()) {
      call.addFilter((_, reply) -> reply.toBuilder().setRevocations(news).build());
    }
    requests.handle(call);
  }
}
