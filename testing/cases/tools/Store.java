import static java.nio.charset.StandardCharsets.UTF_8;

import example.store.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import quarry.meta.client.QuarryClient;

/** Takes seeds and a folder, and then steps such as init, put:KEY and delete:KEY. */
public class Store {
  public static void main(String[] args) throws Exception {
    try (QuarryClient client = QuarryClient.builder(List.of(args[0])).build()) {
      ObjectStore store = new ObjectStore(client, "photos", Path.of(args[1]));
      for (String step : List.of(args).subList(2, args.length)) {
        String[] words = step.split(":");
        switch (words[0]) {
          case "init" -> store.init();
          case "put" -> store.put(words[1], words[1].getBytes(UTF_8));
          case "delete" -> store.delete(words[1]);
          default -> throw new IllegalArgumentException(step);
        }
      }
    }
  }
}
