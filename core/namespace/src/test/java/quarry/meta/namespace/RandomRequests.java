package quarry.meta.namespace;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Write;

/** Requests over so few names that they collide all the time. */
final class RandomRequests {
  private static final List<String> ETAGS = List.of("", "0f", "x", "0123456789abcdef".repeat(2));
  private static final List<String> DELIMITERS = List.of("/", "/", "/", "/", "", "", "0", "a/");

  /** '0' follows '/' directly, and 0 is the store's own separator. */
  private static final String LETTERS = "a///0\0";

  private final Random random;
  private final int longestKey;

  RandomRequests(Random random) {
    this.random = random;
    this.longestKey = 1 + random.nextInt(5);
  }

  Write.Builder write() {
    Write.Builder write = Requests.write();
    return switch (random.nextInt(12)) {
      case 0 -> Requests.createBucket();
      case 1 -> Requests.deleteBucket();
      case 2, 3, 4, 5 -> write.setPut(put(key()));
      case 6, 7, 8, 9 -> write.setDelete(delete(key()));
      case 10 ->
          write.setRename(
              Rename.newBuilder()
                  .setKey(Requests.utf8(key()))
                  .setTo(Requests.utf8(key()))
                  .setIfAbsent(random.nextBoolean()));
      default -> write.setBatch(batch());
    };
  }

  ListObjects.Builder list() {
    ListObjects.Builder list = Requests.listOf(text(random.nextInt(3)), pick(DELIMITERS));
    list.setMaxKeys(random.nextBoolean() ? 2 : 1000);
    return random.nextInt(4) == 0 ? list.setStartAfter(Requests.utf8(key())) : list;
  }

  String key() {
    return text(1 + random.nextInt(longestKey));
  }

  private Batch.Builder batch() {
    Batch.Builder batch = Batch.newBuilder();
    for (String key : Stream.generate(this::key).limit(4).distinct().toList()) {
      BatchOp.Builder op = BatchOp.newBuilder();
      batch.addOps(random.nextBoolean() ? op.setPut(put(key)) : op.setDelete(delete(key)));
    }
    return batch;
  }

  private Put.Builder put(String key) {
    Put.Builder put = Requests.putOf(key, pick(ETAGS));
    if (random.nextInt(8) == 0) {
      put.getRecordBuilder().setBody(Requests.utf8("b".repeat(random.nextInt(400))));
    }
    return switch (random.nextInt(6)) {
      case 0 -> put.setIfAbsent(true);
      case 1 -> put.setIfMatch(pick(ETAGS));
      default -> put;
    };
  }

  private Delete.Builder delete(String key) {
    Delete.Builder delete = Delete.newBuilder().setKey(Requests.utf8(key));
    return random.nextInt(6) == 0 ? delete.setIfMatch(pick(ETAGS)) : delete;
  }

  private String text(int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, LETTERS.length()).forEach(i -> text.append(LETTERS.charAt(i)));
    return text.toString();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
