package quarry.meta.protocol;

import com.google.protobuf.Message;
import java.util.List;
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
