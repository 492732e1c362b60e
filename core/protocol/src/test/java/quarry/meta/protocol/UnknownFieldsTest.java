package quarry.meta.protocol;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** No part of a request is ignored, by this release or by the previous. */
class UnknownFieldsTest {
  private static final UnknownFieldSet UNKNOWN =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  /** One request for each message that the schema lets a request hold, with the field in that. */
  static Stream<Request> requestsWithAnUnknownField() {
    return withUnknownField(Request.newBuilder().build()).stream().map(Request.class::cast);
  }

  @ParameterizedTest
  @MethodSource("requestsWithAnUnknownField")
  void anUnknownFieldIsRefusedWhereverItIs(Request request) {
    Reply refusal = Objects.requireNonNull(Validation.check(request));
    assertThat(refusal.getMessage()).contains("unknown fields, numbered [999]");
  }

  private static List<Message> withUnknownField(Message empty) {
    Message valid = named(empty);
    List<Message> variants = new ArrayList<>();
    variants.add(valid.toBuilder().setUnknownFields(UNKNOWN).build());
    for (FieldDescriptor field : valid.getDescriptorForType().getFields()) {
      // The parser keeps only the key and the value of a map's entry.
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isMapField()) {
        for (Message part : withUnknownField(valid.toBuilder().newBuilderForField(field).build())) {
          Message.Builder variant = valid.toBuilder();
          variants.add(
              (field.isRepeated()
                      ? variant.addRepeatedField(field, part)
                      : variant.setField(field, part))
                  .build());
        }
      }
    }
    return variants;
  }

  /** Fills in what is checked before the parts of a message are. */
  private static Message named(Message empty) {
    Message.Builder named = empty.toBuilder();
    for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
      switch (field.getName()) {
        case "bucket", "etag", "name" -> named.setField(field, "name");
        case "key", "to" -> named.setField(field, copyFromUtf8("key"));
        case "number" -> named.setField(field, 1);
        default -> {}
      }
    }
    return named.build();
  }
}
