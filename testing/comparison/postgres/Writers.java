import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import quarry.meta.bench.load.Sender;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** Gathers the writes that are waiting into one transaction, as our leader does into one entry. */
final class Writers implements Sender {
  private static final int CONNECTIONS = 8;
  private static final int MAX_GATHERED = 500;
  private static final int MAX_WAITING = 40_000;

  private static final List<String> STATEMENTS =
      List.of(
          """
          INSERT INTO objects (size, etag, class, location, bucket, key) VALUES (?, ?::uuid, ?, ?, ?, ?)
          ON CONFLICT (bucket, key) DO UPDATE SET size = excluded.size, etag = excluded.etag,
            class = excluded.class, location = excluded.location, version = DEFAULT, modified = DEFAULT\
          """,
          """
          UPDATE objects SET size = ?, etag = ?::uuid, class = ?, location = ?, version = DEFAULT,
            modified = DEFAULT WHERE bucket = ? AND key = ? AND etag = ?::uuid\
          """,
          "DELETE FROM objects WHERE bucket = ? AND key = ?",
          "UPDATE objects SET key = ?, version = DEFAULT WHERE bucket = ? AND key = ?");

  private record Call(int statement, List<Object> arguments, Consumer<Reply> done) {}

  private final BlockingQueue<Call> waiting = new LinkedBlockingQueue<>(MAX_WAITING);

  /** Counts the acknowledged transactions, and stands in for the index of our log. */
  final AtomicLong acknowledged = new AtomicLong();

  Writers(String url) throws SQLException {
    for (int i = 0; i < CONNECTIONS; i++) {
      Connection connection = DriverManager.getConnection(url);
      connection.setAutoCommit(false);
      Thread.ofPlatform().daemon().start(() -> serve(connection));
    }
  }

  @Override
  public void send(Request request, Consumer<Reply> done) {
    Write write = request.getWrite();
    int bucket = Rows.bucket(write.getBucket());
    Call call =
        switch (write.getKindCase()) {
          case PUT -> put(bucket, write.getPut().getRecord(), write.getPut().getIfMatch(), done);
          case DELETE ->
              new Call(2, List.of(bucket, write.getDelete().getKey().toStringUtf8()), done);
          case RENAME ->
              new Call(
                  3,
                  List.of(
                      write.getRename().getTo().toStringUtf8(),
                      bucket,
                      write.getRename().getKey().toStringUtf8()),
                  done);
          default -> throw new IllegalArgumentException("the mix has no " + write.getKindCase());
        };
    if (!waiting.offer(call)) {
      done.accept(Replies.unavailable("too many writes are waiting"));
    }
  }

  private static Call put(int bucket, ObjectRecord record, String ifMatch, Consumer<Reply> done) {
    List<Object> arguments =
        List.of(
            record.getSize(),
            record.getEtag(),
            (short) Rows.storageClass(record),
            record.getLocation().toByteArray(),
            bucket,
            record.getKey().toStringUtf8(),
            ifMatch);
    return ifMatch.isEmpty()
        ? new Call(0, arguments.subList(0, 6), done)
        : new Call(1, arguments, done);
  }

  private void serve(Connection connection) {
    try {
      while (true) {
        List<Call> calls = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(calls, MAX_GATHERED);
        boolean eachChangedOneRow = true;
        for (int statement = 0; statement < STATEMENTS.size(); statement++) {
          eachChangedOneRow &= execute(connection, statement, calls);
        }
        connection.commit();
        Reply reply =
            eachChangedOneRow
                ? Replies.ok(acknowledged.incrementAndGet())
                : Replies.error(ErrorCode.PRECONDITION_FAILED, "");
        calls.forEach(call -> call.done.accept(reply));
      }
    } catch (SQLException | InterruptedException e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  private static boolean execute(Connection connection, int statement, List<Call> calls)
      throws SQLException {
    try (PreparedStatement batch = connection.prepareStatement(STATEMENTS.get(statement))) {
      for (Call call : calls) {
        if (call.statement == statement) {
          for (int i = 0; i < call.arguments.size(); i++) {
            batch.setObject(i + 1, call.arguments.get(i));
          }
          batch.addBatch();
        }
      }
      return Arrays.stream(batch.executeBatch()).allMatch(rows -> rows == 1);
    }
  }
}
