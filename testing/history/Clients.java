import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.CheckOp;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.CopyOp;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Receipt;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Upload;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * Prints each call of the Java client as a line of JSON, until its input closes. A key has one
 * writer at a time, so the acknowledgements alone say what it held at each index.
 *
 * <p>Arguments: name, credentials, nodes, writes a second, stats a second, bytes in a location, and
 * format level. At level 2 it also runs on the jars of 0.3.0.
 */
public final class Clients {
  private static final String BUCKET = "lake";
  private static final int FOLDERS = 2000;
  private static final int FILES = 200;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final PrintStream out =
      new PrintStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
  private final Queue<Integer> idleFolders = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong serial = new AtomicLong();
  private final AtomicLong unfinished = new AtomicLong();
  private final String name;
  private final QuarryClient client;
  private volatile String newestKey = "none";
  private volatile boolean stopping;
  private volatile long lastIndex = Long.MAX_VALUE;

  private Clients(String name, QuarryClient client) {
    this.name = name;
    this.client = client;
    IntStream.range(0, FOLDERS).forEach(idleFolders::add);
  }

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, error) -> {
          error.printStackTrace();
          System.exit(1);
        });
    List<String> nodes = List.of(args[2].split(","));
    try (QuarryClient client = QuarryClient.builder(nodes).credentials(Path.of(args[1])).build()) {
      Clients clients = new Clients(args[0], client);
      ChangeStream stream = clients.openStream(args[6].equals("3"));
      Thread follower = Thread.ofPlatform().start(() -> clients.follow(stream));
      int locationBytes = Integer.parseInt(args[5]);
      clients.repeat(Integer.parseInt(args[3]), () -> clients.write(locationBytes));
      clients.startReaders(Integer.parseInt(args[4]), nodes);
      if (args[6].equals("3")) {
        clients.repeat(20, clients::uploadAndMove);
        clients.repeat(2, clients::globUnderPin);
      }
      System.in.readAllBytes();
      clients.stop();
      follower.join();
      clients.out.flush();
    }
  }

  private void stop() throws InterruptedException {
    stopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
    while (unfinished.get() > 0) {
      Thread.sleep(10);
    }
    lastIndex = client.readIndex();
  }

  private void write(int locationBytes) {
    Integer folder = idleFolders.poll();
    if (folder == null) {
      return;
    }
    String key = key(folder);
    long size = serial.incrementAndGet();
    byte[] location = new byte[locationBytes];
    ThreadLocalRandom.current().nextBytes(location);
    boolean delete = random(8) == 0;
    Call call = new Call(delete ? "delete" : "put");
    call.with("effects", Collections.singletonMap(path(key), delete ? null : "e:" + size));
    var sent =
        delete
            ? client.async().delete(BUCKET, key)
            : client
                .async()
                .put(
                    BUCKET,
                    PutOp.of(key, size, "e")
                        .location(location)
                        .contentType("text/plain")
                        .metadata(":headers", "whole"));
    call.after(sent.thenAccept(call::answer))
        .thenAccept(
            outcome -> {
              newestKey = key;
              // A write in doubt must stay its key's last.
              if (!outcome.equals("OutcomeUnknownException")) {
                idleFolders.add(folder);
              }
            });
  }

  private void startReaders(int stats, List<String> nodes) {
    // Each has a new session, whose lack of a minimum index would let a stale answer through.
    repeat(
        stats,
        () -> {
          String key = random(4) == 0 ? newestKey : key(random(FOLDERS));
          Call call = new Call("stat").with("key", path(key));
          call.after(client.newSession().async().stat(BUCKET, key).thenAccept(call::answer));
        });
    repeat(
        10,
        () -> {
          String prefix = prefix(random(4) == 0 ? 2 : 4);
          ListQuery query = ListQuery.of(BUCKET).prefix(prefix);
          Call call = new Call("list").with("prefix", path(prefix));
          if (random(2) == 0) {
            call.after(client.newSession().async().list(query).thenAccept(call::answer));
          } else {
            call.run(_ -> call.answer(client.newSession().list(query)));
          }
        });
    Session relaxed = client.newSession().withMaxStaleness(Duration.ofMillis(500));
    repeat(100, () -> stat(relaxed, new Call("stale-stat").with("boundMs", 500)));
    for (String node : nodes) {
      repeat(
          20,
          () -> {
            Session direct = client.newSession().at(node).withoutRetries();
            if (random(2) == 0) {
              stat(direct, new Call("probe").with("node", node));
            } else {
              // The lag limit is the tighter bound.
              stat(
                  direct.withMaxStaleness(Duration.ofMinutes(1)),
                  new Call("probe").with("node", node).with("boundMs", 2000));
            }
          });
    }
  }

  private void stat(Session session, Call call) {
    String key = newestKey;
    call.with("key", path(key)).run(_ -> call.answer(session.stat(BUCKET, key)));
  }

  private void globUnderPin() {
    String prefix = prefix(2);
    ListQuery query = ListQuery.of(BUCKET).glob(ListQuery.escapeGlob(prefix) + "*/*7");
    new Call("pinned-glob")
        .with("prefix", path(prefix))
        .with("suffix", "7")
        .run(
            call -> {
              try (Snapshot pin = client.newSession().snapshot(BUCKET, prefix, 4)) {
                var found =
                    pin.ranges().stream()
                        .flatMap(each -> pin.listAll(query.within(each)).objects());
                call.answer(pin.index(), found.toList());
              }
            });
  }

  private void uploadAndMove() {
    long size = serial.incrementAndGet();
    String key = "uploads/" + name + "/" + size;
    String value = "whole:" + (size + 5);
    List<Part> parts =
        List.of(
            Part.newBuilder().setNumber(1).setSize(size).setEtag("a").build(),
            Part.newBuilder().setNumber(2).setSize(5).setEtag("b").build());
    Upload[] upload = new Upload[1];
    var uploads = client.uploads();
    boolean stored =
        new Call("begin-upload").run(_ -> upload[0] = uploads.begin(BUCKET, PutOp.of(key, 0, "")))
            && parts.stream()
                .allMatch(part -> new Call("put-part").run(_ -> uploads.putPart(upload[0], part)))
            && new Call("complete-upload")
                .with("effects", Map.of(path(key), value))
                .run(
                    call ->
                        call.answer(uploads.complete(upload[0], CompleteOp.of("whole", parts))));
    if (stored) {
      Map<String, String> moved = new HashMap<>(Map.of("pond/" + key, value));
      moved.put(path(key), null);
      var ops =
          List.of(
              CheckOp.absent("none"),
              CopyOp.of(key, key).from(BUCKET).ifAbsent(),
              DeleteOp.of(key).ifMatch("whole").in(BUCKET));
      new Call("batch").with("effects", moved).run(call -> call.answer(client.batch("pond", ops)));
    }
  }

  private ChangeStream openStream(boolean objectModel) {
    Session session = client.newSession().withTimeout(Duration.ofMinutes(2));
    try (Snapshot start = session.snapshot()) {
      print(Map.of("op", "follow", "via", name, "index", start.index()));
      return (objectModel ? session.withObjectModel() : session).changesAfter(start.cursor());
    }
  }

  private void follow(ChangeStream stream) {
    while (stream.cursor().index() < lastIndex) {
      // An overloaded client fails a read before its deadline, and the stream stays where it was.
      List<ChangeEntry> page = new ArrayList<>();
      new Call("changes").run(_ -> page.addAll(stream.next(Duration.ofMillis(200))));
      for (ChangeEntry entry : page) {
        List<String[]> changes = new ArrayList<>();
        for (var change : entry.getChangesList()) {
          if (change.getKind() == Change.Kind.OBJECT) {
            changes.add(
                new String[] {
                  change.getBucket() + "/" + change.getKey().toStringUtf8(),
                  change.hasBefore() ? value(change.getBefore()) : null,
                  change.hasAfter() ? value(change.getAfter()) : null
                });
          }
        }
        print(Map.of("op", "entry", "via", name, "index", entry.getIndex(), "changes", changes));
      }
    }
    print(Map.of("op", "followed", "via", name, "index", stream.cursor().index()));
  }

  /** Makes up for at most 100 ms of lost time. */
  private void repeat(int perSecond, Runnable step) {
    Runnable loop =
        () -> {
          long due = System.nanoTime();
          while (!stopping) {
            step.run();
            due = Math.max(due + 1_000_000_000L / perSecond, System.nanoTime() - 100_000_000);
            if (due > System.nanoTime()) {
              LockSupport.parkNanos(Math.max(due - System.nanoTime(), 2_000_000));
            }
          }
        };
    threads.add(Thread.ofPlatform().start(loop));
  }

  private String key(int folder) {
    return name + "/" + (1000 + folder) + "/" + random(FILES);
  }

  private String prefix(int digits) {
    return key(random(FOLDERS)).substring(0, name.length() + 1 + digits);
  }

  private static String path(String key) {
    return BUCKET + "/" + key;
  }

  private static String value(ObjectRecord record) {
    ObjectInfo object = ObjectInfo.of(record);
    return object.etag() + ":" + object.size();
  }

  private static int random(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private void print(Map<String, Object> event) {
    try {
      out.println(JSON.writeValueAsString(event));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Call {
    private final Map<String, Object> event = new HashMap<>();

    Call(String op) {
      with("op", op).with("via", name).with("start", System.nanoTime());
    }

    Call with(String field, Object value) {
      event.put(field, value);
      return this;
    }

    void answer(Receipt receipt) {
      with("index", receipt.index());
    }

    void answer(Lookup lookup) {
      answer(lookup.index(), lookup.object().stream().toList());
    }

    void answer(ListPage page) {
      with("more", page.hasMore()).answer(page.index(), page.objects());
    }

    void answer(long index, List<ObjectInfo> objects) {
      var rows = objects.stream().map(each -> List.of(path(each.key()), value(each.record())));
      with("index", index).with("got", rows.toList());
    }

    boolean run(Consumer<Call> body) {
      try {
        body.accept(this);
        end(null);
        return true;
      } catch (QuarryException e) {
        end(e);
        return false;
      }
    }

    CompletableFuture<String> after(CompletableFuture<Void> answered) {
      unfinished.incrementAndGet();
      return answered
          .handle((_, e) -> end(e instanceof CompletionException ? e.getCause() : e))
          .whenComplete((_, _) -> unfinished.decrementAndGet());
    }

    private String end(Throwable error) {
      String outcome = "ok";
      if (error != null) {
        outcome =
            error.getClass() == QuarryException.class
                ? ((QuarryException) error).code().name()
                : error.getClass().getSimpleName();
        with("message", error.getMessage());
      }
      print(with("end", System.nanoTime()).with("outcome", outcome).event);
      return outcome;
    }
  }
}
