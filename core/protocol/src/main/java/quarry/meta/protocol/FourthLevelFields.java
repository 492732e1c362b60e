package quarry.meta.protocol;

import static java.util.Map.entry;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Finds the fields of a request that release 0.5.0 lacks. That release's fields are frozen here, so
 * a field or operation that is added to the schema needs format level 4 without being listed.
 */
public final class FourthLevelFields {
  /**
   * New fields, such as {@code "Put.example"}, that a request can lose without changing its meaning
   * at level 3. Nodes take them at any level, and clients leave them out for a node of 0.5.0.
   */
  private static final Set<String> OPTIONAL =
      Set.of(
          "UpdateBucket.proved",
          "ReadIndex.birth_token",
          "Put.birth",
          "PutPart.birth",
          "ReadChanges.prefers_current_node",
          "Request.caller_predates_versions",
          "ReadChanges.known_kinds");

  /** The numbers of each message's fields in release 0.5.0. */
  private static final Map<String, Set<Integer>> THIRD_LEVEL =
      Map.ofEntries(
          entry(
              "Request",
              upTo(22, 30, 31, 32, 40, 41, 42, 43, 60, 65, 70, 71, 72, 75, 79, 85, 95, 100, 101)),
          entry("WriteId", upTo(3)),
          entry("LeaderTime", upTo(2)),
          entry("Idempotency", upTo(7)),
          entry("Stat", upTo(2)),
          entry("ListObjects", upTo(8, 20, 21, 22, 23)),
          entry("StatMany", upTo(2)),
          entry("Write", upTo(10, 20, 30, 31, 40, 50, 51, 60, 61, 62, 63, 70)),
          entry("Put", upTo(5, 20, 30)),
          entry("ObjectRecord", upTo(11, 20, 21, 22, 23, 29, 31)),
          entry("MetadataEntry", upTo(2)),
          entry("Part", upTo(5)),
          entry("SeenDeletes", upTo(2)),
          entry("Delete", upTo(3, 20, 21, 30)),
          entry("Rename", upTo(4, 10, 11, 12, 13)),
          entry("Batch", upTo(1)),
          entry("BatchOp", upTo(3, 10, 11, 12, 20)),
          entry("Patch", upTo(4)),
          entry("Check", upTo(5)),
          entry("Copy", upTo(11)),
          entry("Description", upTo(2)),
          entry("CreateBucket", upTo(1, 10)),
          entry("UpdateBucket", upTo(8)),
          entry("SettingsEntry", upTo(2)),
          entry("CloseSession", upTo(1)),
          entry("FinishMigration", upTo(1)),
          entry("BeginUpload", upTo(2)),
          entry("PutPart", upTo(3)),
          entry("CompleteUpload", upTo(8)),
          entry("AbortUpload", upTo(2)),
          entry("RecordTest", upTo(6)),
          entry("EtagList", upTo(1)),
          entry("ListBuckets", upTo(4, 10)),
          entry("StatBucket", upTo(1, 10)),
          entry("OpenPin", upTo(2, 20, 21, 30)),
          entry("ClosePin", upTo(1)),
          entry("Scan", upTo(8)),
          entry("ReadChanges", upTo(5, 20, 21, 22, 23, 24, 30)),
          entry("GetStatus", upTo(1)),
          entry("Discover", upTo(1)),
          entry("Admin", upTo(5, 20, 30, 31, 32, 40, 41)),
          entry("NodeAddress", upTo(3, 10)),
          entry("RotateSecret", upTo(2)),
          entry("ResetTime", upTo(1)),
          entry("Bootstrap", upTo(1)),
          entry("ReadTombstones", upTo(2)),
          entry("Summarize", upTo(6)),
          entry("ListUploads", upTo(7)),
          entry("ListParts", upTo(8)));

  private static final Search REQUIRED = new Search(field -> isNew(field) && !isOptional(field));
  private static final Search DROPPED = new Search(FourthLevelFields::isOptional);

  private FourthLevelFields() {}

  /** Returns the refusal of a request by a cluster at level 3, or null if it may be served. */
  public static @Nullable Reply refusalOf(Request request) {
    FieldDescriptor field = REQUIRED.find(request);
    return field == null
        ? null
        : Replies.error(
            ErrorCode.UPGRADE_REQUIRED,
            field.getJsonName() + " needs format level 4; run 'quarry-meta upgrade'");
  }

  /** Leaves out the optional fields, which a node of 0.5.0 would refuse as unknown. */
  public static Request withoutOptional(Request request) {
    return (Request) DROPPED.clear(request);
  }

  private static boolean isNew(FieldDescriptor field) {
    return !THIRD_LEVEL
        .getOrDefault(field.getContainingType().getName(), Set.of())
        .contains(field.getNumber());
  }

  private static boolean isOptional(FieldDescriptor field) {
    return OPTIONAL.contains(field.getContainingType().getName() + "." + field.getName());
  }

  private static Set<Integer> upTo(int last, Integer... others) {
    return Stream.concat(Stream.iterate(1, n -> n <= last, n -> n + 1), Stream.of(others))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Looks for some fields of a request, and enters only the messages that can hold one. */
  static final class Search {
    private final Predicate<FieldDescriptor> wanted;

    /** For each message, the fields that are wanted or can hold one that is. */
    private final Map<Descriptor, List<FieldDescriptor>> paths = new HashMap<>();

    Search(Predicate<FieldDescriptor> wanted) {
      this.wanted = wanted;
      addPaths(Request.getDescriptor());
    }

    /** Returns whether the message can hold a wanted field. No part of a request holds itself. */
    private boolean addPaths(Descriptor message) {
      List<FieldDescriptor> found =
          message.getFields().stream()
              .filter(
                  field ->
                      wanted.test(field)
                          || (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                              && !isOptional(field)
                              && addPaths(field.getMessageType())))
              .toList();
      paths.put(message, found);
      return !found.isEmpty();
    }

    @Nullable FieldDescriptor find(Message message) {
      for (FieldDescriptor field : pathsIn(message)) {
        for (Object value : valuesOf(message, field)) {
          FieldDescriptor found = wanted.test(field) ? field : find((Message) value);
          if (found != null) {
            return found;
          }
        }
      }
      return null;
    }

    Message clear(Message message) {
      if (find(message) == null) {
        return message;
      }
      Message.Builder cleared = message.toBuilder();
      for (FieldDescriptor field : pathsIn(message)) {
        cleared.clearField(field);
        for (Object value : wanted.test(field) ? List.of() : valuesOf(message, field)) {
          if (field.isRepeated()) {
            cleared.addRepeatedField(field, clear((Message) value));
          } else {
            cleared.setField(field, clear((Message) value));
          }
        }
      }
      return cleared.build();
    }

    private List<FieldDescriptor> pathsIn(Message message) {
      return paths.getOrDefault(message.getDescriptorForType(), List.of());
    }

    private static List<?> valuesOf(Message message, FieldDescriptor field) {
      if (field.isRepeated()) {
        return (List<?>) message.getField(field);
      }
      return message.hasField(field) ? List.of(message.getField(field)) : List.of();
    }
  }
}
