package quarry.meta.server;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.server.access.Access;
import quarry.meta.server.net.Ports;
import quarry.meta.server.net.RefusingPort;

/**
 * Holds the native port between a node's failure and its return, so that {@code status} can show
 * the cause: a full disk may have kept it out of the node's own log. For the node's main thread.
 */
final class FailureNotice {
  private static final Logger LOG = LoggerFactory.getLogger(FailureNotice.class);

  private final AccessChoice accessChoice;
  private volatile String reason = "";
  private @Nullable OpenParts shown;

  FailureNotice(AccessChoice accessChoice) {
    this.accessChoice = accessChoice;
  }

  /** Opens the port, or changes what it says. */
  void show(NodeConfig config, Throwable failure) {
    reason = "it has failed, and keeps reopening its data folder: " + rootCause(failure);
    if (shown != null) {
      return;
    }
    shown = new OpenParts();
    try {
      Access access = shown.keep(accessChoice.open(config));
      new Ports(config.listen(), shown.loops("notice", 1), new Budget(new Sizing(config).budget()))
          .open(Ports.NATIVE, (pipeline, _) -> RefusingPort.install(pipeline, access, reason));
    } catch (IOException e) {
      LOG.warn("Cannot tell callers of the failure: {}", e.toString());
      withdraw();
    }
  }

  /** Frees the port. */
  void withdraw() {
    if (shown != null) {
      shown.close();
      shown = null;
    }
  }

  private static Throwable rootCause(Throwable failure) {
    return failure.getCause() == null ? failure : rootCause(failure.getCause());
  }
}
