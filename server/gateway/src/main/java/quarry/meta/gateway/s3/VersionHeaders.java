package quarry.meta.gateway.s3;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.WriteResult;

/** How S3's requests and responses name versions. */
final class VersionHeaders {
  static final String ID = "x-amz-version-id";
  static final String SOURCE_ID = "x-amz-copy-source-version-id";
  private static final String MARKER = "x-amz-delete-marker";

  private VersionHeaders() {}

  /** Null for no text. */
  static @Nullable Long parse(@Nullable String text) {
    try {
      return text == null ? null : VersionIds.parse(text);
    } catch (IllegalArgumentException e) {
      throw Refusal.invalidArgument(String.valueOf(e.getMessage()));
    }
  }

  /** Says which version or marker a write made. As in S3, a null version is not named. */
  static Response add(WriteResult result, Response response) {
    if (result.getVersionId() != VersionIds.NULL
        || (result.hasVersionId() && result.getDeleteMarker())) {
      response.add(ID, VersionIds.format(result.getVersionId()));
    }
    return result.getDeleteMarker() ? response.add(MARKER, "true") : response;
  }

  /** What the write of a record answered, as far as the record shows. */
  static WriteResult resultOf(ObjectRecord record) {
    return WriteResult.newBuilder()
        .setModifiedMs(record.getModifiedMs())
        .setVersionId(record.getVersionId())
        .build();
  }

  /** For a read of a key whose latest version is this marker. */
  static Refusal hiddenBy(ObjectRecord marker, Reply miss) {
    return ReplyErrors.toRefusal(miss)
        .withHeaders(Map.of(MARKER, "true", ID, VersionIds.format(marker.getVersionId())));
  }

  /** For a read that has named a marker. */
  static Refusal ofNamedMarker(Reply refusal) {
    try {
      ObjectRecord marker = ObjectRecord.parseFrom(refusal.getBody());
      return hiddenBy(marker, refusal)
          .withHeaders(
              Map.of(
                  "allow",
                  "DELETE",
                  "last-modified",
                  Dates.http(marker.getModifiedMs()).toString()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
