package quarry.meta.bench.load;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * The client sessions that load comes from. Readers never write, so nothing in a reader's session
 * can help it to see a recent write. Thread-safe.
 *
 * @param readNodes where reads are served, for callers that do not use the client library
 * @param historyId of the cluster that the sessions are bound to
 * @param loneReaders send the open-loop reads in place of {@code readers}, unless there are none
 * @param answers what the answers to the open-loop reads show
 */
public record Sessions(
    List<Sender> readers,
    List<Sender> writers,
    List<String> readNodes,
    long historyId,
    List<Sender> loneReaders,
    Answers answers) {
  /** What a protocol leaves out of its answers, and the checks must do without. */
  public enum Answers {
    WHOLE,
    /** As over S3. */
    WITHOUT_LOCATIONS,
    /** Another system's answer names only the least index that it must reflect. */
    WITHOUT_INDEXES
  }

  public Sessions(
      List<Sender> readers, List<Sender> writers, List<String> readNodes, long historyId) {
    this(readers, writers, readNodes, historyId, List.of(), Answers.WHOLE);
  }

  /** Returns sessions with lone readers. Throws unless a first listing succeeds. */
  public Sessions withLoneReaders(List<Sender> senders, Answers shown, String bucket)
      throws IOException {
    Reply first = call(senders.getFirst(), Requests.list(bucket, "", "", "", 1));
    if (first.getError() != ErrorCode.OK) {
      throw new IOException(
          (shown == Answers.WITHOUT_LOCATIONS ? "an S3" : "a lone")
              + " read failed: "
              + first.getError()
              + " "
              + first.getMessage());
    }
    return new Sessions(readers, writers, readNodes, historyId, senders, shown);
  }

  Sender openLoopReader() {
    return anyOf(loneReaders.isEmpty() ? readers : loneReaders);
  }

  Sender reader() {
    return anyOf(readers);
  }

  Sender writer() {
    return anyOf(writers);
  }

  private static Sender anyOf(List<Sender> senders) {
    return senders.get(ThreadLocalRandom.current().nextInt(senders.size()));
  }

  /** Sends a request from any fitting session, and waits for its reply. */
  Reply call(Request request) {
    return call(request.hasWrite() ? writer() : reader(), request);
  }

  private static Reply call(Sender sender, Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    sender.send(request, reply::complete);
    return reply.join();
  }
}
