import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import quarry.meta.client.*;

/**
 * Takes the seeds and a timeout in seconds, and answers each line of input with one of its own:
 * "begin KEY" starts a put, "end KEY" awaits it, and "many COUNT" creates so many new keys.
 */
public class Doubts {
  public static void main(String[] args) throws Exception {
    Map<String, CompletableFuture<String>> begun = new HashMap<>();
    try (QuarryClient client =
        QuarryClient.builder(List.of(args[0].split(",")))
            .ioThreads(1)
            .timeout(Duration.ofSeconds(Long.parseLong(args[1])))
            .build()) {
      for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
        String command = in.next();
        String word = in.next();
        if (command.equals("begin")) {
          begun.put(word, put(client, PutOp.of(word, 1, "first")));
          System.out.println("begun");
        } else if (command.equals("end")) {
          System.out.println(begun.get(word).get());
        } else {
          System.out.println(create(client, Integer.parseInt(word)));
        }
      }
    }
  }

  private static Map<String, Integer> create(QuarryClient client, int count) throws Exception {
    Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
    Semaphore room = new Semaphore(500);
    String prefix = System.nanoTime() + "/";
    for (int i = 0; i < count; i++) {
      room.acquire();
      put(client, PutOp.of(prefix + i, 1, "e").ifAbsent())
          .thenAccept(outcome -> outcomes.merge(outcome, 1, Integer::sum))
          .thenRun(room::release);
    }
    room.acquire(500);
    return outcomes;
  }

  private static CompletableFuture<String> put(QuarryClient client, PutOp put) {
    return client.async().put("data", put).handle((done, failure) -> outcome(failure));
  }

  private static String outcome(Throwable failure) {
    if (failure instanceof CompletionException) {
      return outcome(failure.getCause());
    }
    return failure instanceof QuarryException e ? e.code().name() : Objects.toString(failure, "OK");
  }
}
