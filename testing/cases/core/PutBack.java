import java.nio.charset.StandardCharsets;
import quarry.meta.client.*;

/** Deletes an inline object and puts its record back. Prints what the key then holds. */
public class PutBack {
  public static void main(String[] args) {
    try (QuarryClient client = QuarryClient.connect(args[0])) {
      byte[] body = "commit 7".getBytes(StandardCharsets.UTF_8);
      client.put("data", PutOp.of("log", body.length, "e").body(body));
      ObjectInfo stored = client.stat("data", "log").object().orElseThrow();
      ObjectInfo displaced =
          client.writeReturningPrevious("data", DeleteOp.of("log")).previous().orElseThrow();
      ObjectInfo old = Boolean.parseBoolean(args[1]) ? displaced : stored;
      if (old.isPartial()) {
        System.out.println("partial");
        return;
      }
      client.put("data", PutOp.of(old.record().toBuilder().setKey(key("log")).build()));
      ObjectInfo now = client.stat("data", "log").object().orElseThrow();
      System.out.println(now.body().isPresent() ? "whole" : now.size() + " bytes and no data");
    }
  }

  private static quarry.meta.shaded.protobuf.ByteString key(String text) {
    return quarry.meta.shaded.protobuf.ByteString.copyFromUtf8(text);
  }
}
