package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SdkAttempt;
import quarry.meta.protocol.wire.Write;

/**
 * Turns the id that an HTTP caller gives each attempt at a write into an {@link Idempotency}. The
 * attempts may pass through nodes of different releases, so these hashes must never change.
 */
public final class IdempotencyKeys {
  public static final int MAX_BYTES = 255;

  private IdempotencyKeys() {}

  /** For a key that the caller chose. Another write with the same key is refused. */
  public static Idempotency chosen(ByteString key, Write write) {
    long contentHash = hash(write.toByteString()).getLong();
    long sortedHash = hash(sorted(write).toByteString()).getLong();
    return Idempotency.newBuilder()
        .setKey(key)
        .setContentHash(contentHash)
        .setSortedHash(sortedHash == contentHash ? 0 : sortedHash)
        .build();
  }

  /** Puts all user metadata and maps in order of name. JSON gives an object's members no order. */
  private static Message sorted(Message message) {
    Message.Builder out = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                out.setField(
                    field,
                    value instanceof List<?> all ? sorted(field, all) : sorted((Message) value));
              }
            });
    return out.build();
  }

  private static List<Message> sorted(FieldDescriptor field, List<?> values) {
    Stream<Message> all = values.stream().map(Message.class::cast);
    if (field.isMapField() || field.getMessageType().equals(MetadataEntry.getDescriptor())) {
      FieldDescriptor name = field.getMessageType().findFieldByNumber(1);
      return all.sorted(Comparator.comparing(entry -> (String) entry.getField(name))).toList();
    }
    return all.map(IdempotencyKeys::sorted).toList();
  }

  /**
   * For the id of an SDK's call. Forked processes draw the same ids, so the same id with other
   * content is simply another write, and with the same content it may be.
   */
  public static Idempotency ofInvocation(
      String id, SdkAttempt attempt, Write write, String condition) {
    ByteBuffer key =
        hash(ByteString.copyFromUtf8(id), write.toByteString(), ByteString.copyFromUtf8(condition));
    return Idempotency.newBuilder().setKey(ByteString.copyFrom(key)).setAttempt(attempt).build();
  }

  /** Whether the request has a key from {@link #ofInvocation}. */
  public static boolean isOfSdk(Request request) {
    return request.hasIdempotency() && request.getIdempotency().getContentHash() == 0;
  }

  /** Returns the SHA-256 of the parts, each after its length. */
  public static ByteBuffer hash(ByteString... parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (ByteString part : parts) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(part.size()).array());
        digest.update(part.toByteArray());
      }
      return ByteBuffer.wrap(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
