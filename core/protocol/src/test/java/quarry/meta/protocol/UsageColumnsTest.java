package quarry.meta.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.UsageColumns;

class UsageColumnsTest {
  private final UsageWriter writer = new UsageWriter();

  @Test
  void bucketsAndKeysThatBeginAlikeComeBackApart() {
    add("abc", "k", 0, "STANDARD");
    add("abc", "k\0", Long.MAX_VALUE, "TAPE");
    add("abc-d", "k", 2, "STANDARD");
    add("abd", "\0é", 3, "TAPE");

    assertThat(read(writer.finish()))
        .containsExactly(
            "abc k 0 STANDARD",
            "abc k\0 " + Long.MAX_VALUE + " TAPE",
            "abc-d k 2 STANDARD",
            "abd \0é 3 TAPE");
  }

  @Test
  void longKeysFillAPageEvenIfTheyHardlyDiffer() {
    for (int i = 10; !writer.isFull(2000); i++) {
      add("abc", "x".repeat(1000) + i, 1, "STANDARD");
    }
    assertThat(read(writer.finish())).hasSize(8);
  }

  @Test
  void columnsThatContradictEachOtherAreRefused() {
    add("abc", "key", 1, "STANDARD");
    UsageColumns good = writer.finish();
    for (UsageColumns.Builder bad :
        List.of(
            good.toBuilder().setSharedLengths(0, 1),
            good.toBuilder().setTailLengths(0, 3),
            good.toBuilder().setTailLengths(0, 6),
            good.toBuilder().setTailLengths(0, Integer.MAX_VALUE))) {
      assertThatThrownBy(() -> read(bad.build())).hasMessageContaining("malformed");
    }
  }

  private void add(String bucket, String key, long size, String storageClass) {
    byte[] position = ScanPosition.of(bucket, ByteString.copyFromUtf8(key)).toByteArray();
    writer.add(position, 0, position.length, size, storageClass);
  }

  private static List<String> read(UsageColumns columns) {
    List<String> seen = new ArrayList<>();
    UsageReader.read(
        columns,
        (bucket, key, size, name) ->
            seen.add(bucket + " " + key.toStringUtf8() + " " + size + " " + name));
    return seen;
  }
}
