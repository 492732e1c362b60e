package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.Credentials.Rights;
import quarry.meta.gateway.ProxyCounter.Outcome;
import quarry.meta.gateway.forward.HopHeaders;
import quarry.meta.gateway.forward.StoreClient;
import quarry.meta.gateway.http.Admission;
import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;

/**
 * One request from the proxy. The node answers it only as the store would. Otherwise it forwards
 * the request if the proxy has asked for that, and else answers 421, after which the proxy asks the
 * store itself.
 *
 * <p>Nothing is forwarded for a proxy that has not shown its secret. A later page is never
 * forwarded. Nor is a read for which the node is unavailable, since the store reads through nodes
 * too. A later page that the node cannot give gets 503, so that another node is asked, unless the
 * request itself is wrong. Event loop only.
 */
final class ProxiedRead {
  /** The proxy's secret, a comma, and the caller's address if the node is to forward. */
  static final AsciiString PROXY = AsciiString.cached("x-quarry-proxy");

  /**
   * How the proxy should send the next reads of the bucket or the key. No answer depends on its
   * doing so.
   */
  static final AsciiString ROUTE = AsciiString.cached("x-quarry-route");

  static final AsciiString SAME = AsciiString.cached("same");
  private static final AsciiString ONE_PASS = AsciiString.cached("one-pass");
  private static final AsciiString TWO_PASSES = AsciiString.cached("two-passes");
  private static final AsciiString TWO_PASSES_FOR_KEY = AsciiString.cached("two-passes-for-key");
  private static final AsciiString TO_STORE = AsciiString.cached("quarry");

  /** The proxy takes a listener that is silent for 5 s to have failed, and asks another. */
  private static final Duration LIMIT = Duration.ofSeconds(4);

  /** With less time than this left, the node is too slow to forward. */
  private static final Duration LEAST_FOR_STORE = Duration.ofSeconds(1);

  /** All callers whose keys the node does not know have one tenant's share. */
  private static final String STRANGERS = "proxy";

  /** They allow nothing, but let the proxy's replies use a client's memory. */
  static final Rights PROXYS_RIGHTS = Rights.of(STRANGERS, _ -> false);

  private final ProxyFrontEnd port;
  private final Exchange exchange;
  private final HttpRequest head;
  private final String secret;
  private final String callerAddress;
  private final long beganAt = System.nanoTime();
  private @Nullable Target target;
  private @Nullable String tenant;
  private boolean isKnownToHaveNoBody;

  /** Why the node refuses a request that another node, or the store, may accept. */
  private @Nullable String localObjection;

  /** False if the caller may be naming a tenant's key without having its secret. */
  private boolean speaksForItsKey = true;

  ProxiedRead(ProxyFrontEnd port, Exchange exchange, String proxyHeader) {
    this.port = port;
    this.exchange = exchange;
    this.head = exchange.head();
    int comma = proxyHeader.indexOf(',');
    this.secret = proxyHeader.substring(0, Math.max(comma, 0));
    this.callerAddress = comma < 0 ? "" : proxyHeader.substring(comma + 1);
  }

  Admission admit() {
    exchange.intercept(this::takesOver);
    Consumer<byte[]> serve = judge();
    return new Admission(
        0,
        ProxiedRead::unexpectedBody,
        body -> {
          isKnownToHaveNoBody = true;
          serve.accept(body);
        });
  }

  static Refusal unexpectedBody() {
    return new Refusal(400, "UnexpectedContent", "a read takes no body");
  }

  /** A refusal waits for the request's end, since only a whole request may be forwarded. */
  private Consumer<byte[]> judge() {
    S3FrontEnd direct = port.direct();
    try {
      target = direct.targetOf(head);
      S3FrontEnd.Signed signed = direct.authenticate(head, target);
      exchange.grant(signed.signer().rights());
      tenant = signed.signer().rights().keyId();
      S3Request request = S3FrontEnd.requestOf(head, signed, /* isInStore= */ false);
      if (!ProxyPolicy.mayAnswer(head, request)) {
        // Only the caller of a later page sees this.
        throw Refusal.invalidArgument(
            "the continuation token does not suit this request; send the same headers and"
                + " parameters for every page");
      }
      return direct.admit(exchange, request, signed).serve();
    } catch (Refusal refusal) {
      if (refusal.isLocal()) {
        localObjection = refusal.getMessage();
      }
      speaksForItsKey = tenant != null || refusal.code().equals(SignatureChecker.UNKNOWN_KEY);
      if (tenant == null && provedStore() != null) {
        exchange.grant(PROXYS_RIGHTS);
      }
      return _ -> {
        throw refusal;
      };
    }
  }

  /** Sees the node's own response. Returns true if another will be sent in its place. */
  private boolean takesOver(Response own) {
    Outcome outcome = outcomeOf(own);
    port.support().counter().countRead(target == null ? "" : target.bucket(), outcome);
    AsciiString route = routeAfter(outcome);
    if (outcome == Outcome.ANSWERED || outcome == Outcome.UNAVAILABLE || isFinal(own)) {
      own.add(ROUTE, route);
      return false;
    }
    own.release();
    exchange.setIndex(0);
    if (ProxyPolicy.isLaterPage(head, target)) {
      String why = Objects.requireNonNullElse(localObjection, outcome.toString());
      refuse(503, "this listing began on a listener, which cannot go on: " + why, route);
    } else if (callerAddress.isEmpty()) {
      refuse(421, "only the store can answer: " + outcome, route);
    } else {
      forward(route);
    }
    return true;
  }

  /** Whether the request itself is wrong, and no retry would take it to the store. */
  private boolean isFinal(Response refusal) {
    if (localObjection != null || refusal.status().code() == 421) {
      return false;
    }
    return ProxyPolicy.isLaterPage(head, target)
        || (!speaksForItsKey && !callerAddress.isEmpty() && !mayForward());
  }

  private boolean mayForward() {
    boolean isHostUnknown = target == null && localObjection != null;
    return ProxyPolicy.mayForward(head, isHostUnknown ? ProxyPolicy.guessTarget(head) : target);
  }

  private static Outcome outcomeOf(Response own) {
    return switch (own.status().code()) {
      case 200, 206, 304, 404 -> Outcome.ANSWERED;
      case 500, 503, 504 -> Outcome.UNAVAILABLE;
      case 403 -> Outcome.KEY;
      case 421 -> ProxiedHead.whyLeftToStore(own);
      default -> Outcome.REQUEST;
    };
  }

  private AsciiString routeAfter(Outcome outcome) {
    if (outcome == Outcome.INCOMPLETE) {
      return TO_STORE;
    } else if (!callerAddress.isEmpty()
        || (outcome != Outcome.ANSWERED && outcome != Outcome.HEADERS)) {
      return SAME;
    }
    StoreClient store = provedStore();
    return store != null && store.isReachable() ? ONE_PASS : SAME;
  }

  private @Nullable StoreClient provedStore() {
    return port.support().storeFor(secret);
  }

  /** The route by which a retry reaches the store. What a caller can cause slows only its key. */
  private AsciiString withoutNode(AsciiString route) {
    StoreClient store = provedStore();
    if (route.equals(TO_STORE)) {
      return route;
    } else if (store == null || !store.isReachable()) {
      return TWO_PASSES;
    }
    return speaksForItsKey ? TWO_PASSES_FOR_KEY : SAME;
  }

  private void forward(AsciiString route) {
    StoreClient store = provedStore();
    Duration left = LIMIT.minusNanos(System.nanoTime() - beganAt);
    if (store == null
        || !store.isReachable()
        || left.compareTo(LEAST_FOR_STORE) < 0
        || !isKnownToHaveNoBody
        || !mayForward()) {
      port.support().counter().countForwarded(false);
      refuse(503, "this node cannot forward the request to the store; retry", withoutNode(route));
      return;
    }
    String share = Objects.requireNonNullElse(tenant, STRANGERS);
    FullHttpRequest request = HopHeaders.requestFor(head, port.nodeId(), callerAddress);
    AsciiString afterReply = store.isCrowded(share) ? withoutNode(route) : route;
    var _ =
        store
            .send(share, request, left)
            .whenCompleteAsync(
                (reply, failure) -> {
                  port.support().counter().countForwarded(failure == null);
                  if (failure instanceof Refusal refusal) {
                    refuse(refusal, withoutNode(route));
                  } else {
                    reply.add(HopHeaders.FORWARDED, port.nodeId());
                    exchange.respond(reply.add(ROUTE, afterReply));
                  }
                },
                exchange.loop());
  }

  private void refuse(int status, String detail, AsciiString route) {
    refuse(new Refusal(status, "Unavailable", detail), route);
  }

  private void refuse(Refusal refusal, AsciiString route) {
    exchange.respond(port.render(exchange, refusal).add(ROUTE, route));
  }
}
