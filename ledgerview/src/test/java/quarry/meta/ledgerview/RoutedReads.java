package quarry.meta.ledgerview;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import quarry.meta.client.routing.Call;
import quarry.meta.client.routing.ClusterIdentity;
import quarry.meta.client.routing.Dispatcher;
import quarry.meta.client.routing.Network;
import quarry.meta.client.routing.RoutingOptions;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** The client's own routing among a voter and eight listeners, in a time of its own. */
final class RoutedReads implements Network {
  private final Directory.Builder directory =
      Directory.newBuilder().setTerm(1).setLeader(node("voter")).addVoters(node("voter"));
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final Dispatcher dispatcher;
  private Supplier<Reply> replica = () -> Replies.unavailable("nothing was asked");
  private String clusterId = "";
  private long nowNanos;

  RoutedReads() {
    for (int i = 0; i < 8; i++) {
      directory.addListeners(node("listener" + i));
    }
    dispatcher =
        new Dispatcher(
            RoutingOptions.of(List.of("voter")),
            new ClusterIdentity(),
            this,
            () -> nowNanos,
            new SplittableRandom(1));
  }

  /** What a caller gets if each node that is asked answers from {@code answers}. */
  Reply read(Request request, Supplier<Reply> answers) {
    replica = answers;
    clusterId = request.getClusterId();
    List<Reply> outcome = new ArrayList<>();
    dispatcher.submit(
        new Call(request, SECONDS.toNanos(10)) {
          @Override
          protected void complete(Reply reply, String address) {
            outcome.add(reply);
          }
        });
    while (outcome.isEmpty()) {
      nowNanos += MILLISECONDS.toNanos(1);
      for (int due = deliveries.size(); due > 0; due--) {
        deliveries.remove().run();
      }
      dispatcher.poll();
    }
    return outcome.getFirst();
  }

  @Override
  public Connection open(String address, Events events) {
    deliveries.add(() -> events.onOpen(clusterId, address));
    return new Connection() {
      @Override
      public void send(long id, Request request) {
        Reply reply = request.hasDiscover() ? Replies.ok(0, directory.build()) : replica.get();
        deliveries.add(() -> events.onReply(reply.toBuilder().setId(id).build()));
      }

      @Override
      public void close() {}
    };
  }

  private static NodeAddress node(String name) {
    return NodeAddress.newBuilder().setId(name).setAddress(name).build();
  }
}
