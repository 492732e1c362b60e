package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import quarry.meta.gateway.ProxyCounter.Outcome;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A HEAD through the proxy has Quarry's own headers, or is left to Quarry. Clients build a copy
 * from a HEAD of its source, so a header that is missing here would be lost from the store. A
 * header that Quarry shows only to some callers must not reach the others.
 */
final class ProxiedHead {
  /** Says whether the object's headers are whole. A 421 without it is about the whole bucket. */
  private static final AsciiString HEADERS = AsciiString.cached("x-quarry-headers");

  /**
   * S3 shows a lock and the number of tags only to callers with rights of their own, and answers
   * for an object under a customer's key only if the request has that key.
   */
  private static final Pattern DEPENDS_ON_CALLER =
      Pattern.compile(":x-amz-(object-lock-|tagging-count|server-side-encryption-customer-)");

  /** Marks the refusal of a listing whose owners are not known. */
  private static final AsciiString OWNER = AsciiString.cached("x-quarry-owner");

  private ProxiedHead() {}

  static Response unknownHeaders() {
    return Response.empty(HttpResponseStatus.MISDIRECTED_REQUEST).add(HEADERS, "unknown");
  }

  static Response unknownOwner() {
    return unknownHeaders().add(OWNER, "unknown");
  }

  /** Reads a node's own 421. */
  static Outcome whyLeftToStore(Response refusal) {
    if (refusal.has(OWNER)) {
      return Outcome.OWNER;
    }
    return refusal.has(HEADERS) ? Outcome.HEADERS : Outcome.INCOMPLETE;
  }

  static Response answer(ObjectRecord record, Supplier<Response> fromRecord) {
    return isWhole(record) ? fromRecord.get().add(HEADERS, "whole") : unknownHeaders();
  }

  /** What a job's stat has of the HEAD: nothing, unless a node would answer that. */
  static Map<String, String> shownInStat(ObjectRecord record) {
    if (!isWhole(record)) {
      return Map.of();
    } else if (record.getVersionId() != VersionIds.NULL) {
      return Map.of(
          "contentType",
          record.getContentType(),
          "versionId",
          VersionIds.format(record.getVersionId()));
    }
    for (MetadataEntry entry : record.getUserMetadataList()) {
      if (entry.getName().equals(":x-amz-version-id")) {
        return Map.of("contentType", record.getContentType(), "versionId", entry.getValue());
      }
    }
    return Map.of("contentType", record.getContentType());
  }

  private static boolean isWhole(ObjectRecord record) {
    return !record.getEtag().isEmpty()
        && !record.getContentType().isEmpty()
        && UserMetadata.isSentAsStored(record.getContentType())
        && UserMetadata.isWhole(record.getUserMetadataList())
        && record.getUserMetadataList().stream().noneMatch(ProxiedHead::dependsOnCaller);
  }

  private static boolean dependsOnCaller(MetadataEntry entry) {
    return entry.getName().startsWith(":")
        && DEPENDS_ON_CALLER.matcher(entry.getName()).lookingAt();
  }
}
