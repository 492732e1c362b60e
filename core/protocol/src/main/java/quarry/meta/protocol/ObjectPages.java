package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.rows.EntryReader;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PackedEntry;

/** Reads a listing's reply in any form, without building a message for each packed entry. */
public final class ObjectPages {
  /** Receives a page's entries in order. The arrays and the builder are reused after each call. */
  public interface Visitor {
    /** The key is the array's first {@code length} bytes. The record's own key may be empty. */
    void object(byte[] key, int length, ObjectRecord.Builder record);

    void prefix(byte[] prefix, int length);
  }

  /** What reading grouped entries needs, which is several times as large as a usual page. */
  private static final class Scratch {
    private static final int BYTES = 8 << 10;

    final EntryReader entry = new EntryReader();
    final byte[] bytes = new byte[BYTES];
    final byte[] digits = new byte[Limits.ETAG_BYTES + Words.SLACK];
  }

  /** Empty while it is in use, since a visitor may read another page. */
  private static final FastThreadLocal<@Nullable Scratch> SCRATCH = new FastThreadLocal<>();

  private final CodedInputStream in;
  private final Visitor visitor;
  private final ObjectRecord.Builder record = ObjectRecord.newBuilder();

  // The name of the latest packed entry.
  private byte[] name = {};
  private int nameLength;

  private ObjectPages(ByteString body, Visitor visitor) {
    this.in = body.newCodedInput();
    this.visitor = visitor;
  }

  /** Returns the page in its plain form, of objects and prefixes. */
  public static ObjectPage parse(ByteString body) throws InvalidProtocolBufferException {
    ObjectPage.Builder page = ObjectPage.newBuilder();
    Visitor collector =
        new Visitor() {
          @Override
          public void object(byte[] key, int length, ObjectRecord.Builder record) {
            page.addObjects(record.setKey(ByteString.copyFrom(key, 0, length)).build());
          }

          @Override
          public void prefix(byte[] prefix, int length) {
            page.addPrefixes(ByteString.copyFrom(prefix, 0, length));
          }
        };
    return page.setContinuationToken(visit(body, collector)).build();
  }

  /** Shows each entry to the visitor, and returns the page's continuation token. */
  public static String visit(ByteString body, Visitor visitor)
      throws InvalidProtocolBufferException {
    try {
      return new ObjectPages(body, visitor).readPage();
    } catch (IOException | IllegalArgumentException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  private String readPage() throws IOException {
    String token = "";
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case ObjectPage.OBJECTS_FIELD_NUMBER -> {
          in.readMessage(record.clear(), ExtensionRegistryLite.getEmptyRegistry());
          visitor.object(record.getKey().toByteArray(), record.getKey().size(), record);
        }
        case ObjectPage.PREFIXES_FIELD_NUMBER -> {
          byte[] prefix = in.readByteArray();
          visitor.prefix(prefix, prefix.length);
        }
        case ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER -> token = in.readStringRequireUtf8();
        case ObjectPage.PACKED_FIELD_NUMBER -> readPacked();
        case ObjectPage.GROUPED_FIELD_NUMBER -> readGrouped(readInPlace());
        default -> in.skipField(tag);
      }
    }
    return token;
  }

  /** For bytes that no result keeps, since they refer to the whole page. */
  private ByteString readInPlace() throws IOException {
    in.enableAliasing(true);
    ByteString bytes = in.readBytes();
    in.enableAliasing(false);
    return bytes;
  }

  private void readGrouped(ByteString entries) throws IOException {
    Scratch spare = SCRATCH.get();
    Scratch scratch = spare != null ? spare : new Scratch();
    SCRATCH.set(null);
    int room = entries.size() + Words.SLACK;
    byte[] bytes = room <= Scratch.BYTES ? scratch.bytes : new byte[room];
    entries.copyTo(bytes, 0);
    readEntries(scratch.entry.reset(bytes, 0, entries.size()), scratch.digits);
    // Lets go of a long page.
    scratch.entry.reset(scratch.bytes, 0, 0);
    SCRATCH.set(scratch);
  }

  private void readEntries(EntryReader entry, byte[] digits) throws IOException {
    for (int count = 0; entry.next(); count++) {
      if (count >= Limits.PAGE_KEYS) {
        throw new IOException("a page has more than " + Limits.PAGE_KEYS + " entries");
      }
      if (entry.isPrefix()) {
        visitor.prefix(entry.name(), entry.nameLength());
      } else {
        visitor.object(
            entry.name(), entry.nameLength(), recordOf(entry.head(), entry.label(), digits));
      }
    }
  }

  private ObjectRecord.Builder recordOf(RecordHead head, byte[] label, byte[] digits)
      throws IOException {
    record.clear();
    if (!head.hasHexEtag()) {
      record.setEtagBytes(ByteString.copyFrom(label, head.etagAt, head.etagLength));
    } else if (head.etagLength <= Limits.ETAG_BYTES / 2) {
      Words.unpackDigits(label, head.etagAt, digits, 0, 2 * head.etagLength);
      record.setEtag(new String(digits, 0, 2 * head.etagLength, StandardCharsets.ISO_8859_1));
    } else {
      throw new IOException("a listed etag is too long");
    }
    if (head.classNumber() != 0) {
      record.setStorageClass(head.storageClass(label));
    }
    record.setVersion(head.version).setModifiedMs(head.modifiedMs);
    return record.setSize(head.size).setPartial(head.isPartial());
  }

  private void readPacked() throws IOException {
    int outerLimit = in.pushLimit(in.readRawVarint32());
    record.clear();
    int shared = 0;
    ByteString tail = ByteString.EMPTY;
    boolean isPrefix = false;
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case PackedEntry.SHARED_BYTES_FIELD_NUMBER -> shared = in.readUInt32();
        case PackedEntry.TAIL_FIELD_NUMBER -> tail = readInPlace();
        case PackedEntry.IS_PREFIX_FIELD_NUMBER -> isPrefix = in.readBool();
        case PackedEntry.SIZE_FIELD_NUMBER -> record.setSize(in.readUInt64());
        case PackedEntry.ETAG_FIELD_NUMBER -> record.setEtag(in.readStringRequireUtf8());
        case PackedEntry.HEX_ETAG_FIELD_NUMBER ->
            record.setEtag(HexFormat.of().formatHex(in.readByteArray()));
        case PackedEntry.STORAGE_CLASS_FIELD_NUMBER ->
            record.setStorageClass(in.readStringRequireUtf8());
        case PackedEntry.MODIFIED_MS_FIELD_NUMBER -> record.setModifiedMs(in.readInt64());
        case PackedEntry.VERSION_FIELD_NUMBER -> record.setVersion(in.readUInt64());
        case PackedEntry.PARTIAL_FIELD_NUMBER -> record.setPartial(in.readBool());
        default -> in.skipField(tag);
      }
    }
    in.popLimit(outerLimit);
    nextName(shared, tail);
    if (isPrefix) {
      visitor.prefix(name, nameLength);
    } else {
      visitor.object(name, nameLength, record);
    }
  }

  private void nextName(int shared, ByteString tail) throws IOException {
    if (shared < 0 || shared > nameLength) {
      throw new IOException("a listed name shares more than the one before it has");
    }
    nameLength = shared + tail.size();
    if (nameLength > name.length) {
      name = Arrays.copyOf(name, nameLength);
    }
    tail.copyTo(name, shared);
  }
}
