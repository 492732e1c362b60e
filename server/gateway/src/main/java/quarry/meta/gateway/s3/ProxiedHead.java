package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.function.Supplier;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * A HEAD through the proxy has Quarry's own headers, or is left to Quarry. Clients build a copy
 * from a HEAD of its source, so a header that is missing here would be lost from the store.
 */
final class ProxiedHead {
  /** The proxy passes on no object's headers unless this says that they are whole. */
  private static final AsciiString HEADERS = AsciiString.cached("x-quarry-headers");

  private ProxiedHead() {}

  static Response answer(ObjectRecord record, Supplier<Response> fromRecord) {
    return isWhole(record)
        ? fromRecord.get().add(HEADERS, "whole")
        : Response.empty(HttpResponseStatus.MISDIRECTED_REQUEST).add(HEADERS, "unknown");
  }

  private static boolean isWhole(ObjectRecord record) {
    return !record.getEtag().isEmpty()
        && !record.getContentType().isEmpty()
        && UserMetadata.isSentAsStored(record.getContentType())
        && UserMetadata.isWhole(record.getUserMetadataList());
  }
}
