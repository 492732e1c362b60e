package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Response;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.budget.Costs;
import quarry.meta.protocol.wire.WriteResult;

/**
 * The body of DeleteObjects.
 *
 * @param objects the distinct ones, in the order given
 * @param quiet whether the reply should leave them out
 */
record DeleteList(Set<Entry> objects, boolean quiet) {
  /** An entry, its delete and that one's operation, with their keys' and their lists' objects. */
  private static final int PARTS_PER_OBJECT = 5;

  /** The elements around a key, with a delete marker's id. */
  private static final int MARKUP_BYTES = 160;

  record Entry(ByteString key, @Nullable Long versionId) {}

  static DeleteList parse(byte[] body) {
    return XmlBody.parse(body, "Delete", DeleteList::read);
  }

  /** What it and its write take of the heap, besides the text of their keys. */
  long heldBytes() {
    return (long) objects.size() * PARTS_PER_OBJECT * Costs.PART_BYTES;
  }

  /** The most that the objects take of the response. */
  long responseBytes() {
    return quiet
        ? 0
        : objects.stream()
            .mapToLong(object -> MARKUP_BYTES + XmlText.mostBytes(object.key()))
            .sum();
  }

  /** Takes the result of the batch that had the entries without a version. */
  Response toResponse(WriteResult result) {
    Xml xml = Xml.result("DeleteResult");
    for (Entry object : quiet ? Set.<Entry>of() : objects) {
      xml.markup("<Deleted>").element("Key", object.key().toStringUtf8());
      if (object.versionId() != null) {
        xml.element("VersionId", VersionIds.format(object.versionId()));
      } else if (result.hasVersionId()) {
        xml.element("DeleteMarker", "true");
        xml.element("DeleteMarkerVersionId", VersionIds.format(result.getVersionId()));
      }
      xml.markup("</Deleted>").endEntry(Integer.MAX_VALUE);
    }
    return xml.finish(HttpResponseStatus.OK);
  }

  private static DeleteList read(XmlBody xml) throws XMLStreamException {
    Set<Entry> objects = new LinkedHashSet<>();
    boolean quiet = false;
    while (xml.nextChild()) {
      switch (xml.name()) {
        case "Object" -> objects.add(readObject(xml));
        case "Quiet" -> quiet = readBoolean(xml);
        default -> throw XmlBody.malformed("unexpected <" + xml.name() + ">");
      }
      if (objects.size() > Limits.BATCH_KEYS) {
        throw XmlBody.malformed("it names over " + Limits.BATCH_KEYS + " objects");
      }
    }
    if (objects.isEmpty()) {
      throw XmlBody.malformed("it names no object");
    }
    return new DeleteList(objects, quiet);
  }

  private static boolean readBoolean(XmlBody xml) throws XMLStreamException {
    return switch (xml.text().strip().toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw XmlBody.malformed("<Quiet> must be true or false");
    };
  }

  private static Entry readObject(XmlBody xml) throws XMLStreamException {
    String key = null;
    Long versionId = null;
    while (xml.nextChild()) {
      switch (xml.name()) {
        case "Key" -> {
          if (key != null) {
            throw XmlBody.malformed("an <Object> has two keys");
          }
          key = xml.text();
        }
        case "VersionId" -> versionId = VersionHeaders.parse(xml.text());
        default -> throw Refusal.notImplemented(xml.name() + " in DeleteObjects");
      }
    }
    if (key == null) {
      throw XmlBody.malformed("an <Object> has no <Key>");
    }
    return new Entry(ByteString.copyFromUtf8(key), versionId);
  }
}
