package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Utf8;

/** A request's head, once {@link RequestField} has allowed each of its headers and parameters. */
final class S3Request {
  private final Operation operation;
  private final Target target;
  private final boolean isInStore;
  private final @Nullable Long versionId;

  private final Map<RequestField, String> values = new EnumMap<>(RequestField.class);

  /** The headers of the rows that stand for many, by their names in lower case. */
  private final SortedMap<String, String> families = new TreeMap<>();

  S3Request(HttpRequest head, Target target, boolean isInStore) {
    this.target = target;
    this.isInStore = isInStore;
    Operation named = Operation.of(head.method(), target);
    String source = RequestField.COPY_SOURCE.toString();
    boolean isCopy =
        (named == Operation.PUT_OBJECT || named == Operation.UPLOAD_PART)
            && (head.headers().contains(source) || isInUrl(source));
    this.operation =
        !isCopy
            ? named
            : named == Operation.PUT_OBJECT ? Operation.COPY_OBJECT : Operation.COPY_PART;
    if (operation.needsStore() && !isInStore) {
      throw Refusal.notImplemented("writing multipart uploads");
    }
    target.query().forEach(this::addParameter);
    for (var all = head.headers().iteratorCharSequence(); all.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = all.next();
      RequestField field = RequestField.ofHeader(header.getKey());
      if (field != null) {
        String name =
            field.isFamily()
                ? header.getKey().toString().toLowerCase(Locale.ROOT)
                : field.toString();
        add(field, name, text(name, header.getValue().toString()));
      }
    }
    String owner = get(RequestField.EXPECTED_OWNER);
    if (owner != null && !owner.equals(Xml.OWNER_ID)) {
      throw Refusal.accessDenied("the owner of every bucket here is " + Xml.OWNER_ID);
    }
    this.versionId = VersionHeaders.parse(get(RequestField.VERSION_ID));
  }

  /** A presigned URL may carry S3's headers as parameters, and the JavaScript SDK's all do. */
  private void addParameter(String name, String value) {
    if (Signature.PARAMETERS.contains(name)) {
      return;
    }
    String lowerCase = name.toLowerCase(Locale.ROOT);
    RequestField header =
        lowerCase.startsWith(RequestField.S3_HEADER_PREFIX)
            ? RequestField.ofHeader(lowerCase)
            : null;
    if (header != null) {
      add(header, lowerCase, value);
    } else {
      add(RequestField.ofParameter(name), name, value);
    }
  }

  private void add(RequestField field, String name, String value) {
    if (!isInStore || !field.isTakenByStore(operation)) {
      field.check(operation, value);
    }
    BinaryOperator<String> join = (earlier, later) -> repeated(field, name, earlier, later);
    if (field.isFamily()) {
      families.merge(name, value, join);
    } else {
      values.merge(field, value, join);
    }
  }

  private static String repeated(RequestField field, String name, String earlier, String value) {
    if (field.isList()) {
      return earlier + ',' + value;
    } else if (!earlier.equals(value)) {
      throw Refusal.invalidArgument(name + " is given twice");
    }
    return value;
  }

  /** Netty reads each byte of a header as one character. */
  private static String text(String name, String sent) {
    for (int i = 0; i < sent.length(); i++) {
      if (sent.charAt(i) >= 0x80) {
        return Utf8.decode(sent.getBytes(ISO_8859_1), sent.length(), name);
      }
    }
    return sent;
  }

  /** Null unless it names a version of its key. */
  @Nullable Long versionId() {
    return versionId;
  }

  Operation operation() {
    return operation;
  }

  /** Whether it has come to a store, which has the objects' bytes, and not to a node. */
  boolean isInStore() {
    return isInStore;
  }

  /** The one to record. A store always states it, so that listeners can answer its HEADs. */
  String contentType() {
    String sent = getOrEmpty(RequestField.CONTENT_TYPE);
    return sent.isEmpty() && isInStore
        ? HttpHeaderValues.APPLICATION_OCTET_STREAM.toString()
        : sent;
  }

  String bucket() {
    return target.bucket();
  }

  ByteString key() {
    return target.key();
  }

  @Nullable String get(RequestField field) {
    return values.get(field);
  }

  String getOrEmpty(RequestField field) {
    return values.getOrDefault(field, "");
  }

  boolean has(RequestField field) {
    return get(field) != null;
  }

  boolean hasOnly(Set<RequestField> allowed) {
    return families.isEmpty() && allowed.containsAll(values.keySet());
  }

  /** Whether a field that is usually a header was sent in the URL. */
  boolean isInUrl(String name) {
    return target.query().keySet().stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Returns the headers of a row that stands for many, by their whole names. */
  SortedMap<String, String> all(RequestField family) {
    SortedMap<String, String> found = new TreeMap<>();
    families.forEach(
        (name, value) -> {
          if (RequestField.ofHeader(name) == family) {
            found.put(name, value);
          }
        });
    return found;
  }

  /** Reads a count. Callers clamp a page size: Hadoop asks for more than S3 ever returns. */
  int count(RequestField parameter, int absent) {
    return target.count(parameter.toString(), absent);
  }
}
