package quarry.meta.gateway.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Reads an {@link ObjectPage} in its wire form, one object at a time. Its text is UTF-8 there and
 * in the response, so parsing it into messages and strings would be most of a listing's cost.
 */
public final class ListedPage {
  /** Where one of the current object's texts lies in {@link #bytes}. */
  public static final class Span {
    private int offset;
    private int length;

    public int offset() {
      return offset;
    }

    public int length() {
      return length;
    }
  }

  public final Span key = new Span();
  public final Span etag = new Span();

  /** Empty for the standard class. */
  public final Span storageClass = new Span();

  private final byte[] bytes;
  private final CodedInputStream in;
  private final List<ByteString> prefixes = new ArrayList<>();
  private String continuationToken = "";

  /** Each object's offset, and then its end. */
  private int[] bounds = new int[64];

  private int objectCount;
  private int current = -1;
  private long size;
  private long modifiedMs;
  private long version;
  private boolean hasOtherFields;

  public ListedPage(ByteString wire) throws IOException {
    bytes = wire.toByteArray();
    in = CodedInputStream.newInstance(bytes);
    CodedInputStream page = CodedInputStream.newInstance(bytes);
    for (int tag; (tag = page.readTag()) != 0; ) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case ObjectPage.OBJECTS_FIELD_NUMBER -> skipObject(page);
        case ObjectPage.PREFIXES_FIELD_NUMBER -> prefixes.add(page.readBytes());
        case ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER -> continuationToken = page.readString();
        default -> page.skipField(tag);
      }
    }
  }

  private void skipObject(CodedInputStream page) throws IOException {
    if (bounds.length == 2 * objectCount) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    int length = page.readRawVarint32();
    bounds[2 * objectCount] = page.getTotalBytesRead();
    page.skipRawBytes(length);
    bounds[2 * objectCount++ + 1] = page.getTotalBytesRead();
  }

  /** Moves to the next object, or returns false if there is none. */
  public boolean next() throws IOException {
    if (current + 1 == objectCount) {
      return false;
    }
    current++;
    key.length = etag.length = storageClass.length = 0;
    size = modifiedMs = version = 0;
    hasOtherFields = false;
    in.skipRawBytes(bounds[2 * current] - in.getTotalBytesRead());
    while (in.getTotalBytesRead() < bounds[2 * current + 1]) {
      int tag = in.readTag();
      switch (WireFormat.getTagFieldNumber(tag)) {
        case ObjectRecord.KEY_FIELD_NUMBER -> read(key);
        case ObjectRecord.ETAG_FIELD_NUMBER -> read(etag);
        case ObjectRecord.STORAGE_CLASS_FIELD_NUMBER -> read(storageClass);
        case ObjectRecord.SIZE_FIELD_NUMBER -> size = in.readUInt64();
        case ObjectRecord.MODIFIED_MS_FIELD_NUMBER -> modifiedMs = in.readInt64();
        case ObjectRecord.VERSION_FIELD_NUMBER -> version = in.readUInt64();
        case ObjectRecord.PARTIAL_FIELD_NUMBER -> in.skipField(tag);
        default -> {
          hasOtherFields = true;
          in.skipField(tag);
        }
      }
    }
    return true;
  }

  private void read(Span span) throws IOException {
    span.length = in.readRawVarint32();
    span.offset = in.getTotalBytesRead();
    in.skipRawBytes(span.length);
  }

  public byte[] bytes() {
    return bytes;
  }

  public long size() {
    return size;
  }

  public long modifiedMs() {
    return modifiedMs;
  }

  public long version() {
    return version;
  }

  /** Whether the current object has a field, such as a location, that only {@link #parse} gives. */
  public boolean hasOtherFields() {
    return hasOtherFields;
  }

  /** Parses the current object whole. */
  public ObjectRecord parse() throws IOException {
    return parse(current);
  }

  private ObjectRecord parse(int object) throws IOException {
    int offset = bounds[2 * object];
    return ObjectRecord.parser().parseFrom(bytes, offset, bounds[2 * object + 1] - offset);
  }

  /** Empty if the page has no objects. */
  public ByteString lastKey() throws IOException {
    return objectCount == 0 ? ByteString.EMPTY : parse(objectCount - 1).getKey();
  }

  public int objectCount() {
    return objectCount;
  }

  public List<ByteString> prefixes() {
    return prefixes;
  }

  /** Empty on the last page. */
  public String continuationToken() {
    return continuationToken;
  }
}
