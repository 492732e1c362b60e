package quarry.meta.server.request;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Adds to a status with the tree what only the leader knows, and passes other requests on. */
public final class LeadersView implements RequestHandler {
  /** Status must work without a leader, so it does not wait long for one. */
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(300);

  private static final Request STATUS =
      Request.newBuilder().setGetStatus(GetStatus.getDefaultInstance()).build();

  private final RequestHandler local;
  private final QuarryClient cluster;

  public LeadersView(RequestHandler local, QuarryClient cluster) {
    this.local = local;
    this.cluster = cluster;
  }

  @Override
  public void handle(Call call) {
    if (call.request().getGetStatus().getTree()) {
      local.handle(call.subcall(own -> addVoters(own, call::finish)));
    } else {
      local.handle(call);
    }
  }

  private void addVoters(Reply own, Consumer<Reply> done) {
    NodeStatus status = statusIn(own);
    if (!status.hasLeader() || status.getLeader().getId().equals(status.getId())) {
      done.accept(own);
      return;
    }
    cluster
        .at(status.getLeader().getAddress())
        .withTimeout(STATUS_TIMEOUT)
        .async()
        .send(STATUS)
        .thenApply(LeadersView::statusIn)
        .thenApply(
            leader ->
                leader.getRole().equals("leader")
                    ? Replies.ok(
                        own.getIndex(),
                        status.toBuilder()
                            .setClockProblem(leader.getClockProblem())
                            .setSpaceProblem(leader.getSpaceProblem())
                            .clearVoters()
                            .addAllVoters(leader.getVotersList())
                            .build())
                    : own)
        .thenAccept(done);
  }

  /** Empty if the reply is an error. */
  private static NodeStatus statusIn(Reply reply) {
    try {
      return reply.getError() == ErrorCode.OK
          ? NodeStatus.parseFrom(reply.getBody())
          : NodeStatus.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
