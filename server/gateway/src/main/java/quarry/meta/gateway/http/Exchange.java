package quarry.meta.gateway.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.gateway.Credentials.Rights;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.budget.Account;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One HTTP request, from its arrival to its one response. Front ends reach the node only through
 * {@link #call}, so rights are checked in one place. Event loop only.
 */
public final class Exchange implements Responder {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);
  private static final AsciiString INDEX_HEADER = AsciiString.cached("x-quarry-index");
  private static final Rights NO_RIGHTS = Rights.of(null, _ -> false);

  /** Goes on with the body of a successful reply: responds, calls again, or throws a refusal. */
  public interface Continuation {
    void accept(ByteString replyBody) throws IOException;
  }

  /** The connection or stream that a request came on. */
  interface Sender {
    /** Writes a response for which these bytes have been taken from the account. */
    void send(Exchange answered, Response response, Account account, long bytes);

    /** Ends a request for whose response there is no room, in a way that tells of no outcome. */
    void abandon();
  }

  /** When the request's time began, as {@link WriteAge#onDecoded} gave it for its last part. */
  long startedAt;

  /** Whether the end of this request, and so the start of the next, will be found. */
  boolean bodyFollows;

  private final ConnectionContext connection;
  private final Sender sender;
  private final Channel channel;
  private final ConnectionBudget budget;
  private final HttpRequest head;
  private Rights rights = NO_RIGHTS;
  private long index;
  private Request asked = Request.getDefaultInstance();
  private Reply current = Reply.getDefaultInstance();
  private @Nullable Upload upload;
  private @Nullable Predicate<Response> interceptor;
  private boolean mayHaveWritten;
  private long charged;
  private long expectedResponseBytes;
  private boolean endsConnection;
  private volatile boolean isCancelled;

  Exchange(ConnectionContext connection, Sender sender, HttpRequest head) {
    this.sender = sender;
    this.connection = connection;
    this.channel = connection.channel;
    this.budget = connection.budget;
    this.head = head;
  }

  @Override
  public HttpRequest head() {
    return head;
  }

  /** The log index of the last reply, or 0 if there was none. */
  @Override
  public long index() {
    return index;
  }

  /** For an answer that reflects an earlier reply than the last. */
  @Override
  public void setIndex(long reflected) {
    index = reflected;
  }

  /** What the node was asked, while its reply is being answered. */
  public Request request() {
    return asked;
  }

  /** The whole reply, success or error, while it is being answered. */
  public Reply reply() {
    return current;
  }

  public boolean isFromLoopback() {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        && remote.getAddress().isLoopbackAddress();
  }

  /** Says who the caller is. Until then it has no rights, and is charged as a stranger. */
  public void grant(Rights rights) {
    long held = charged;
    refund(held);
    this.rights = rights;
    charge(held);
  }

  /**
   * Shows the next response to a front end first. If that returns true, it has released the
   * response, and responds itself, now or later.
   */
  public void intercept(Predicate<Response> takesOver) {
    interceptor = takesOver;
  }

  /** The connection's event loop. */
  public Executor loop() {
    return channel.eventLoop();
  }

  /** Has the connection close once this request, and any beside it, has been answered. */
  public void endConnection() {
    endsConnection = true;
  }

  boolean endsConnection() {
    return endsConnection;
  }

  /**
   * Asks the node. A success goes on, on the event loop. An error ends the exchange, unless {@code
   * onError} returns that it went on.
   */
  @Override
  public void call(Request request, Continuation then, Predicate<Reply> onError) {
    boolean isChange = Operations.of(request).isChange();
    Request admitted = rights.admit(isChange ? withAge(request) : request);
    Call call = new HttpCall(admitted, then, onError);
    mayHaveWritten |= isChange;
    call.requireAuthorized(rights::objectionToAnswer);
    connection.handler.handle(call);
  }

  @Override
  public void expect(long heldBytes, long responseBytes) {
    charge(heldBytes);
    expectedResponseBytes = responseBytes;
  }

  /** Responds with a write's outcome if there is room. If not, it must be told more briefly. */
  public boolean tryRespond(Response outcome) {
    outcome.add(INDEX_HEADER, index);
    Account account = replyAccount();
    long bytes = outcome.cost();
    if (!account.takeEssential(bytes)) {
      outcome.body.release();
      return false;
    }
    release();
    sender.send(this, outcome, account, bytes);
    return true;
  }

  /** The length past which {@link #tryRespond} would fail even on an idle node. */
  public int maxOutcomeBytes() {
    return (int) Math.min(budget.replies.mostEssentialBytes(), Integer.MAX_VALUE);
  }

  /** A response for which there is no room gives way to a refusal, unless it tells of a write. */
  @Override
  public void respond(Response response) {
    Predicate<Response> takesOver = interceptor;
    interceptor = null;
    upload = null;
    if (takesOver != null && takesOver.test(response)) {
      return;
    }
    if (index != 0) {
      response.add(INDEX_HEADER, index);
    }
    Account account = replyAccount();
    long bytes = response.cost();
    boolean essential = mayHaveWritten || response.status.codeClass() != HttpStatusClass.SUCCESS;
    release();
    if (essential ? account.takeEssential(bytes) : account.take(bytes)) {
      sender.send(this, response, account, bytes);
      return;
    }
    response.body.release();
    if (essential) {
      sender.abandon();
    } else {
      index = 0;
      fail(ReplyErrors.toRefusal(budget.refusalOfReply(bytes)));
    }
  }

  /** The length past which a response could not be sent even by an idle node. */
  @Override
  public int maxResponseBytes() {
    return (int) Math.min(budget.replies.mostBytes(), Integer.MAX_VALUE);
  }

  /** Returns whether the body is wanted. If not, the request has been answered. */
  boolean admit() {
    try {
      if (head.headers().contains(HttpHeaderNames.EXPECT)
          && !HttpUtil.is100ContinueExpected(head)) {
        throw new Refusal(417, "InvalidRequest", "only 100-continue can be expected");
      }
      Admission admission = connection.frontEnd.admit(this);
      String keyId = rights.keyId();
      if (keyId != null && !budget.admitClient(keyId, admission.isWrite(), rights::isRevoked)) {
        endConnection();
        throw new Refusal(503, "Unavailable", ConnectionBudget.TOO_MANY_CONNECTIONS);
      }
      charge(costOfHead());
      upload = new Upload(this, admission);
      return true;
    } catch (RuntimeException e) {
      fail(e);
      return false;
    }
  }

  /** Takes a piece of the body, or drops it if the request has been answered. */
  void receive(ByteBuf piece) {
    try {
      if (upload != null) {
        upload.add(piece);
      }
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** Starts on a request that has arrived whole, unless it has been answered or cancelled. */
  void serve() {
    Upload body = upload;
    upload = null;
    try {
      if (body != null) {
        body.serve(connection.frontEnd);
      }
    } catch (RuntimeException e) {
      fail(e);
    }
  }

  /** No response can be sent any longer. Returns true if none will be made either. */
  boolean cancel() {
    isCancelled = true;
    boolean isUnstarted = upload != null;
    if (isUnstarted) {
      release();
    }
    return isUnstarted;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  /** Takes memory until the response, or throws a refusal. */
  void charge(long bytes) {
    charge(bytes, budget::refusal);
  }

  private void charge(long bytes, LongFunction<Reply> refusal) {
    if (!account().grow(bytes)) {
      throw ReplyErrors.toRefusal(refusal.apply(charged + bytes));
    }
    charged += bytes;
  }

  void refund(long bytes) {
    long owed = Math.min(bytes, charged);
    charged -= owed;
    account().give(owed);
  }

  private void release() {
    upload = null;
    refund(charged);
  }

  void fail(Exception cause) {
    if (cause instanceof Refusal refusal) {
      respond(connection.frontEnd.render(this, refusal));
    } else {
      LOG.error("An HTTP request failed", cause);
      fail(new Refusal(500, "InternalError", "the node failed; its log says why"));
    }
  }

  private Request withAge(Request change) {
    if (connection.age.fellBehind()) {
      endConnection();
      throw new Refusal(
          503,
          "Unavailable",
          "requests on this connection waited too long; send the write again on a new one");
    }
    LeaderTime.Builder age = LeaderTime.newBuilder().setClock(System.nanoTime());
    age.setNanos(connection.age.nanos(startedAt, head));
    return change.toBuilder().setDecideBy(age).build();
  }

  private Account account() {
    return rights.keyId() == null ? budget.anonymous : budget.requests;
  }

  Account replyAccount() {
    return rights.keyId() == null ? budget.anonymous : budget.replies;
  }

  private long costOfHead() {
    long bytes = Costs.CALL_BYTES + (long) head.uri().length();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      bytes += Costs.PART_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  private final class HttpCall extends Call {
    private final Continuation then;
    private final Predicate<Reply> onError;

    HttpCall(Request request, Continuation then, Predicate<Reply> onError) {
      super(request, budget, null);
      this.then = then;
      this.onError = onError;
    }

    @Override
    public String credential() {
      return Objects.requireNonNullElse(rights.keyId(), "");
    }

    @Override
    public long replyBytes() {
      return Math.max(super.replyBytes(), expectedResponseBytes);
    }

    @Override
    public boolean hasCallerGone() {
      return isCancelled || isAbandoned() || TcpState.hasEnded(channel);
    }

    @Override
    protected boolean isOnLoop() {
      return channel.eventLoop().inEventLoop();
    }

    @Override
    protected void executeOnLoop(Runnable task) {
      channel.eventLoop().execute(task);
    }

    @Override
    protected void send(Reply reply) {
      index = reply.getIndex();
      asked = request();
      current = reply;
      try {
        if (reply.getError() == ErrorCode.OK) {
          charge(Costs.ofParsing(request(), reply.getBody()), budget::refusalOfParsing);
          then.accept(reply.getBody());
        } else if (!onError.test(reply)) {
          fail(ReplyErrors.toRefusal(request(), reply));
        }
      } catch (IOException | RuntimeException e) {
        fail(e);
      } finally {
        asked = Request.getDefaultInstance();
        current = Reply.getDefaultInstance();
      }
    }
  }
}
