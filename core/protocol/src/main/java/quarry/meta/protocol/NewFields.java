package quarry.meta.protocol;

import static java.util.Map.entry;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Finds the fields of a request that the first format level lacks. A node of that level would
 * ignore them, and so carry out another request than was sent. Every field added to the schema
 * since counts as new without being listed here.
 */
public final class NewFields {
  /** The highest field number of each part of a request, at the first level. */
  private static final Map<String, Integer> FIRST_LEVEL =
      Map.ofEntries(
          entry("Request", 19),
          entry("Stat", 2),
          entry("StatMany", 2),
          entry("ListObjects", 7),
          entry("StatBucket", 1),
          entry("ListBuckets", 4),
          entry("OpenPin", 2),
          entry("ClosePin", 1),
          entry("Scan", 6),
          entry("ReadChanges", 3),
          entry("GetStatus", 1),
          entry("Discover", 1),
          entry("Admin", 4),
          entry("NodeAddress", 2),
          entry("WriteId", 3),
          entry("Write", 8),
          entry("Put", 4),
          entry("Delete", 2),
          entry("Rename", 3),
          entry("Batch", 1),
          entry("BatchOp", 2),
          entry("CreateBucket", 1),
          entry("ObjectRecord", 9),
          entry("MetadataEntry", 2));

  /** New fields that may be sent at any level: an old node refuses them, or may ignore them. */
  private static final Set<String> ANY_LEVEL =
      Set.of(
          "Admin.upgrade",
          "ReadChanges.after_hash",
          "Request.history_id",
          "Request.caller",
          "Request.caller_key_id",
          "Request.caller_secret",
          "Request.packed_page",
          "Request.seen_era",
          "Request.seen_index",
          "Request.sender",
          "Request.decide_by");

  /** For each message, the fields that are new or can hold one that is. */
  private static final Map<Descriptor, List<FieldDescriptor>> WATCHED = new HashMap<>();

  static {
    watch(Request.getDescriptor());
  }

  private NewFields() {}

  /**
   * Returns the refusal of a request that uses a field above the first level, or else null.
   *
   * @param why says what is at the first level, and what to do about it
   */
  public static @Nullable Reply refusalOf(Request request, String why) {
    FieldDescriptor field = find(request);
    return field == null
        ? null
        : Replies.error(
            ErrorCode.UPGRADE_REQUIRED,
            field.getJsonName() + " needs format level " + FormatLevel.SECOND + ", but " + why);
  }

  private static @Nullable FieldDescriptor find(Message message) {
    for (FieldDescriptor field : WATCHED.getOrDefault(message.getDescriptorForType(), List.of())) {
      int values =
          field.isRepeated()
              ? message.getRepeatedFieldCount(field)
              : message.hasField(field) ? 1 : 0;
      if (values > 0 && isNew(field)) {
        return field;
      }
      for (int i = 0; i < values; i++) {
        Object value =
            field.isRepeated() ? message.getRepeatedField(field, i) : message.getField(field);
        FieldDescriptor inner = find((Message) value);
        if (inner != null) {
          return inner;
        }
      }
    }
    return null;
  }

  /** Returns whether the message can hold a new field. No part of a request contains itself. */
  private static boolean watch(Descriptor message) {
    List<FieldDescriptor> watched = new ArrayList<>();
    for (FieldDescriptor field : message.getFields()) {
      boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      if (!ANY_LEVEL.contains(message.getName() + "." + field.getName())
          && (isNew(field) || (nested && watch(field.getMessageType())))) {
        watched.add(field);
      }
    }
    WATCHED.put(message, watched);
    return !watched.isEmpty();
  }

  private static boolean isNew(FieldDescriptor field) {
    return field.getNumber() > FIRST_LEVEL.getOrDefault(field.getContainingType().getName(), 0);
  }
}
