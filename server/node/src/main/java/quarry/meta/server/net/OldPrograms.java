package quarry.meta.server.net;

import java.util.function.IntSupplier;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.OutdatedCallers;

/**
 * Limits the native clients of unsupported releases. Their stats and lists are always served, since
 * the node confirms each read itself. Their writes, scans and changes could lose data that they do
 * not know of, and are refused: at any level for releases up to 0.3.0, and from level 4 for 0.4.0.
 *
 * @param requiredLevel rises before the cluster's level does
 */
record OldPrograms(IntSupplier requiredLevel, OutdatedCallers seen) {
  /**
   * Guards the requests of a connection whose Hello fails {@link Release#isSupported}.
   *
   * @param host where the connection comes from
   */
  RequestHandler limit(Hello hello, String host, RequestHandler requests) {
    boolean readsThirdLevel = hello.getNewestLevel() == FormatLevel.THIRD;
    String reason =
        "uses the client of release %s, which may only stat and list%s; upgrade it to %s or later"
            .formatted(
                readsThirdLevel ? "0.4.0" : "0.3.0 or earlier",
                readsThirdLevel ? " at format level 4" : "",
                Release.OLDEST_SUPPORTED);
    return call -> {
      Request request = call.request();
      if (call.operation().isChange() || request.hasScan() || request.hasReadChanges()) {
        String name = request.getCaller().isEmpty() ? "A program" : request.getCaller();
        seen.note(name + " at " + host, reason);
        if (!readsThirdLevel || requiredLevel.getAsInt() >= FormatLevel.FOURTH) {
          // The oldest clients do not know the code UPGRADE_REQUIRED.
          call.finish(Replies.error(ErrorCode.INVALID_ARGUMENT, "this program " + reason));
          return;
        }
      }
      requests.handle(call);
    };
  }

  /** Notes in each request that could show old versions whether its program predates them. */
  static RequestHandler marking(Hello hello, RequestHandler requests) {
    if (hello.getNewestLevel() >= FormatLevel.FOURTH) {
      return requests;
    }
    return call -> {
      Request request = call.request();
      if (request.getWrite().getReturnPrevious()
          || request.hasScan()
          || request.getListObjects().getPinId() != 0) {
        call.setRequest(request.toBuilder().setCallerPredatesVersions(true).build());
      }
      requests.handle(call);
    };
  }
}
