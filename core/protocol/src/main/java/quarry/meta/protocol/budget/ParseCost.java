package quarry.meta.protocol.budget;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds what parsing a message would allocate, without parsing it. Two bytes on the wire can become
 * hundreds in the heap, so a frame's length says little. Thread-safe.
 */
public final class ParseCost {
  /** Protobuf keeps each in a tree of lists. */
  private static final int UNKNOWN_FIELD_BYTES = 512;

  /** By field number: the wire type that the field has, or -1. */
  private final int[] wireTypes;

  /** By field number: the shape of a field that is a message. */
  private final @Nullable ParseCost[] children;

  private ParseCost(Descriptor type, Map<Descriptor, ParseCost> known) {
    known.put(type, this);
    int size = 1 + type.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0);
    wireTypes = new int[size];
    children = new ParseCost[size];
    Arrays.fill(wireTypes, -1);
    for (FieldDescriptor field : type.getFields()) {
      wireTypes[field.getNumber()] = field.getLiteType().getWireType();
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        ParseCost child = known.get(field.getMessageType());
        children[field.getNumber()] =
            child != null ? child : new ParseCost(field.getMessageType(), known);
      }
    }
  }

  /** For a type that does not contain itself. */
  public static ParseCost of(Descriptor type) {
    return new ParseCost(type, new HashMap<>());
  }

  /** The bytes of the objects that the rest of the input would become, apart from their content. */
  public long cost(CodedInputStream in) throws IOException {
    long bytes = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      int wireType = WireFormat.getTagWireType(tag);
      if (wireType == WireFormat.WIRETYPE_START_GROUP
          || wireType == WireFormat.WIRETYPE_END_GROUP) {
        throw new InvalidProtocolBufferException("the protocol has no groups");
      }
      boolean isKnown = number < wireTypes.length && wireTypes[number] == wireType;
      ParseCost child = isKnown ? children[number] : null;
      if (!isKnown) {
        bytes += UNKNOWN_FIELD_BYTES;
      } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        bytes += Costs.PART_BYTES;
      }
      if (child == null) {
        in.skipField(tag);
      } else {
        int outer = in.pushLimit(in.readRawVarint32());
        bytes += child.cost(in);
        in.popLimit(outer);
      }
    }
    return bytes;
  }
}
