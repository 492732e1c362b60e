package quarry.meta.protocol;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import quarry.meta.protocol.budget.Budget;
import quarry.meta.protocol.budget.BudgetLimits;
import quarry.meta.protocol.budget.ConnectionBudget;

/** Runs a {@link Budget} on Netty's channels and event loops. */
public final class ChannelBudgets {
  private ChannelBudgets() {}

  /** Counts an accepted channel until it closes. Called on its loop. */
  public static ConnectionBudget open(Budget budget, Channel channel) {
    String address =
        channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
    ConnectionBudget connection = budget.open(address, new Host(channel));
    channel.closeFuture().addListener(closed -> connection.onClosed());
    return connection;
  }

  private record Host(Channel channel) implements ConnectionBudget.Host {
    @Override
    public void execute(Runnable task) {
      if (!channel.eventLoop().isShuttingDown()) {
        channel.eventLoop().execute(task);
      }
    }

    @Override
    public void afterTick(Runnable task) {
      if (!channel.eventLoop().isShuttingDown()) {
        channel.eventLoop().schedule(task, BudgetLimits.TICK_MS, TimeUnit.MILLISECONDS);
      }
    }

    /** Netty's IdleStateHandler tells a slow reader from a stalled one by the same figures. */
    @Override
    public long unsentBytes() {
      ChannelOutboundBuffer out = channel.unsafe().outboundBuffer();
      return out == null ? 0 : out.totalPendingWriteBytes() - out.currentProgress();
    }

    /** From the first handler's place, so that TLS does not wait to say goodbye. */
    @Override
    public void close() {
      execute(
          () -> {
            if (channel.isOpen()) {
              channel.pipeline().firstContext().close();
            }
          });
    }
  }
}
