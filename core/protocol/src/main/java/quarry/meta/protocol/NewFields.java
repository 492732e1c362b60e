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
 * Finds the fields of a request that format level 2 lacks. The fields of that level are frozen
 * here, so a field or operation that is added to the schema needs the newest level without being
 * listed.
 */
public final class NewFields {
  /** Level 2 has the fields of each message up to this number. Frozen at release 0.3.0. */
  private static final Map<String, Integer> SECOND_LEVEL =
      Map.ofEntries(
          entry("Request", 22),
          entry("Stat", 2),
          entry("StatMany", 2),
          entry("ListObjects", 8),
          entry("StatBucket", 1),
          entry("ListBuckets", 4),
          entry("OpenPin", 2),
          entry("ClosePin", 1),
          entry("Scan", 6),
          entry("ReadChanges", 5),
          entry("GetStatus", 1),
          entry("Discover", 1),
          entry("Admin", 5),
          entry("NodeAddress", 3),
          entry("RotateSecret", 2),
          entry("LeaderTime", 2),
          entry("WriteId", 3),
          entry("Write", 10),
          entry("Put", 5),
          entry("Delete", 3),
          entry("Rename", 4),
          entry("Batch", 1),
          entry("BatchOp", 3),
          entry("CreateBucket", 1),
          entry("ObjectRecord", 11),
          entry("MetadataEntry", 2));

  /** It has these too. */
  private static final Map<String, Set<Integer>> SECOND_LEVEL_SPARSE =
      Map.of(
          "Request", Set.of(30, 31, 32, 40, 41, 42, 43), "Admin", Set.of(20, 30, 31, 32, 40, 41));

  /** New fields that this release takes at level 2. Release 0.3.0 refuses them as unknown. */
  private static final Set<String> ANY_LEVEL =
      Set.of(
          "Request.bootstrap",
          "Request.idempotency",
          "Request.caller_age",
          "Request.ops_with_attributes",
          "Request.write_source",
          "StatBucket.details",
          "ListBuckets.details",
          "ReadChanges.object_model",
          "OpenPin.object_model",
          "Scan.knows_other_rows",
          "Write.object_model");

  /** For each message, the fields that are new or can hold a new one. */
  private static final Map<Descriptor, List<FieldDescriptor>> WATCHED = new HashMap<>();

  static {
    watch(Request.getDescriptor());
  }

  /** Returns the refusal of a request by a cluster at level 2, or null if it may be served. */
  public static @Nullable Reply refusalOf(Request request) {
    if (request.hasIdempotency() && !IdempotencyKeys.isOfSdk(request)) {
      return IdempotencyKeys.NEEDS_UPGRADE;
    }
    FieldDescriptor field = find(request);
    return field == null
        ? null
        : Replies.error(
            ErrorCode.UPGRADE_REQUIRED,
            field.getJsonName() + " needs format level 3; run 'quarry-meta upgrade'");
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
    List<FieldDescriptor> found = new ArrayList<>();
    for (FieldDescriptor field : message.getFields()) {
      boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      if (!ANY_LEVEL.contains(message.getName() + "." + field.getName())
          && (isNew(field) || (nested && watch(field.getMessageType())))) {
        found.add(field);
      }
    }
    WATCHED.put(message, found);
    return !found.isEmpty();
  }

  private static boolean isNew(FieldDescriptor field) {
    String message = field.getContainingType().getName();
    return field.getNumber() > SECOND_LEVEL.getOrDefault(message, 0)
        && !SECOND_LEVEL_SPARSE.getOrDefault(message, Set.of()).contains(field.getNumber());
  }
}
