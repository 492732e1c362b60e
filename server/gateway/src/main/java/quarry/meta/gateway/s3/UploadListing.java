package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.UploadIds;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UploadPage;

/**
 * One page of ListMultipartUploads. Its markers name the last upload that was read, even if that
 * was rolled into a common prefix, so with a delimiter a page may be short.
 */
final class UploadListing {
  private final S3Call call;
  private final S3Request request;
  private final String prefix;
  private final String keyMarker;
  private final int maxUploads;

  UploadListing(S3Call call) {
    this.call = call;
    this.request = call.request();
    this.prefix = request.getOrEmpty(RequestField.PREFIX);
    this.keyMarker = request.getOrEmpty(RequestField.KEY_MARKER);
    this.maxUploads =
        Math.min(request.count(RequestField.MAX_UPLOADS, Limits.PAGE_KEYS), Limits.PAGE_KEYS);
    if (request.has(RequestField.ENCODING_TYPE)
        && !"url".equals(request.get(RequestField.ENCODING_TYPE))) {
      throw Refusal.invalidArgument(RequestField.ENCODING_TYPE + " must be url");
    }
  }

  void start() {
    String idMarker = request.getOrEmpty(RequestField.UPLOAD_ID_MARKER);
    ListUploads.Builder list =
        ListUploads.newBuilder()
            .setBucket(request.bucket())
            .setPrefix(ByteString.copyFromUtf8(prefix))
            .setStartAfter(ByteString.copyFromUtf8(keyMarker))
            .setAfterUploadId(idMarker.isEmpty() ? 0 : UploadIds.parse(idMarker))
            .setMaxUploads(maxUploads);
    call.ask(
        Request.newBuilder().setListUploads(list), body -> respond(UploadPage.parseFrom(body)));
  }

  private void respond(UploadPage page) {
    Xml xml = Xml.result("ListMultipartUploadsResult").element("Bucket", request.bucket());
    xml.element("KeyMarker", shown(keyMarker)).element("Prefix", shown(prefix));
    xml.element("UploadIdMarker", request.getOrEmpty(RequestField.UPLOAD_ID_MARKER));
    xml.element("Delimiter", shown(request.get(RequestField.DELIMITER)));
    xml.element("EncodingType", request.get(RequestField.ENCODING_TYPE));
    xml.element("MaxUploads", String.valueOf(maxUploads));
    boolean isTruncated = !page.getContinuationToken().isEmpty();
    xml.element("IsTruncated", String.valueOf(isTruncated));
    if (isTruncated) {
      ObjectRecord last = page.getUploadsList().getLast();
      xml.element("NextKeyMarker", shown(last.getKey().toStringUtf8()));
      xml.element("NextUploadIdMarker", UploadIds.format(last.getUploadId()));
    }
    Set<String> folders = new LinkedHashSet<>();
    for (ObjectRecord upload : page.getUploadsList()) {
      String folder = folderOf(upload.getKey().toStringUtf8());
      if (folder == null) {
        append(xml, upload);
      } else if (!folder.equals(folderOf(keyMarker))) {
        folders.add(folder);
      }
    }
    folders.forEach(
        folder ->
            xml.markup("<CommonPrefixes>")
                .element("Prefix", shown(folder))
                .markup("</CommonPrefixes>")
                .endEntry(call.maxResponseBytes()));
    call.respond(xml.finish(HttpResponseStatus.OK));
  }

  private void append(Xml xml, ObjectRecord upload) {
    xml.markup("<Upload>").element("Key", shown(upload.getKey().toStringUtf8()));
    xml.element("UploadId", UploadIds.format(upload.getUploadId()));
    xml.markup(Xml.INITIATOR + Xml.OWNER)
        .element("StorageClass", XmlText.label(StorageClasses.of(upload)));
    xml.markup("<Initiated>").time(upload.getModifiedMs()).markup("</Initiated></Upload>");
    xml.endEntry(call.maxResponseBytes());
  }

  /** Returns the common prefix that stands for a key, if one does. */
  private @Nullable String folderOf(String key) {
    String delimiter = request.getOrEmpty(RequestField.DELIMITER);
    int at =
        delimiter.isEmpty() || !key.startsWith(prefix)
            ? -1
            : key.indexOf(delimiter, prefix.length());
    return at < 0 ? null : key.substring(0, at + delimiter.length());
  }

  private @Nullable String shown(@Nullable String key) {
    return key != null && request.has(RequestField.ENCODING_TYPE)
        ? PercentCoding.encodePath(key)
        : key;
  }
}
