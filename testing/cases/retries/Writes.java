import quarry.meta.client.*;

/** Makes conditional writes until a line of input comes, and prints each failure. */
public class Writes {
  public static void main(String[] args) throws Exception {
    try (QuarryClient client = QuarryClient.connect(args[0].split(","))) {
      int count = 0;
      for (; System.in.available() == 0; count++) {
        String key = args[1] + count;
        try {
          client.put("data", PutOp.of(key, 1, "e").ifAbsent());
          client.delete("data", DeleteOp.of(key).ifMatch("e"));
        } catch (QuarryException e) {
          System.out.println("failed " + e.code() + " " + e.getMessage());
        }
        if (count == 0) {
          System.out.println("began");
        }
        Thread.sleep(2);
      }
      System.out.println("rounds " + count);
    }
  }
}
