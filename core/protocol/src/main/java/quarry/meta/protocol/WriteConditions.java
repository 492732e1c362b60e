package quarry.meta.protocol;

import com.google.protobuf.Message;
import java.util.List;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Write;

/** Finds a write's conditions. The schema names each {@code if_...}, apart from S3's tests. */
public final class WriteConditions {
  private WriteConditions() {}

  /** Whether the caller has made any part of the write depend on what is stored. */
  public static boolean areIn(Write write) {
    RecordTest test = write.getTest();
    return test.hasEtagIn()
        || test.hasEtagNotIn()
        || test.hasModifiedFromMs()
        || test.hasModifiedBeforeMs()
        || hasIfField(write);
  }

  /**
   * Whether it only gives one version of a record a new number and time. A store sends this in
   * place of a repeated put. No S3 call can name such a version, so the condition is not its
   * caller's.
   */
  public static boolean isRenewal(Write write) {
    Copy copy = write.getCopy();
    Copy.Builder plain =
        Copy.newBuilder()
            .setKey(copy.getKey())
            .setTo(copy.getKey())
            .setIfVersion(copy.getIfVersion());
    return !write.hasTest() && copy.equals(plain.build());
  }

  private static boolean hasIfField(Object value) {
    if (value instanceof List<?> values) {
      return values.stream().anyMatch(WriteConditions::hasIfField);
    }
    return value instanceof Message message
        && message.getAllFields().entrySet().stream()
            .anyMatch(
                field ->
                    field.getKey().getName().startsWith("if_") || hasIfField(field.getValue()));
  }
}
