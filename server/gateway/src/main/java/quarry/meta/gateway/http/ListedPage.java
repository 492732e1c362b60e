package quarry.meta.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.rows.EntryReader;
import quarry.meta.protocol.rows.RecordHead;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Walks the entries of an {@link ObjectPage}. Those in the grouped form are the store's own rows,
 * and nothing is allocated for them. Objects come in order, and so do prefixes, but the two kinds
 * may be mixed. A thread reads one page at a time, since its pages share an instance.
 */
public final class ListedPage {
  /** One of the current entry's texts, in UTF-8. */
  public static final class Span {
    private byte[] bytes = {};
    private int offset;
    private int length;

    public byte[] bytes() {
      return bytes;
    }

    public int offset() {
      return offset;
    }

    public int length() {
      return length;
    }

    public ByteString copy() {
      return ByteString.copyFrom(bytes, offset, length);
    }

    private void set(ByteString text) {
      set(text.toByteArray(), 0, text.size());
    }

    @SuppressWarnings("ReferenceEquality")
    private void set(byte[] bytes, int offset, int length) {
      // Storing a reference costs the collector's barrier, and the array seldom changes.
      if (this.bytes != bytes) {
        this.bytes = bytes;
      }
      this.offset = offset;
      this.length = length;
    }
  }

  public static final int MD5_DIGITS = 2 * RecordHead.MD5_BYTES;

  private static final byte[][] CLASSES =
      RecordHead.CLASSES.stream().map(name -> name.getBytes(US_ASCII)).toArray(byte[][]::new);

  private static final FastThreadLocal<ListedPage> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected ListedPage initialValue() {
          return new ListedPage();
        }
      };

  /**
   * The key or the prefix. Once {@link #next} has returned false, the page's greatest of either.
   */
  public final Span name = new Span();

  private final Span etag = new Span();
  private final Span storageClass = new Span();

  private final EntryReader rows = new EntryReader();
  private final ByteBuilder rowBytes = new ByteBuilder();
  private final byte[] digits = new byte[Limits.ETAG_BYTES + Words.SLACK];

  /** Holds the entries of a page that is in another form. */
  private ObjectPage parsed = ObjectPage.getDefaultInstance();

  private int parsedEntries;
  private String continuationToken = "";
  private @Nullable ObjectRecord record;
  private boolean isPrefix;

  private ListedPage() {}

  public static ListedPage of(ByteString wire) throws IOException {
    ListedPage page = OF_THREAD.get();
    page.start(wire);
    return page;
  }

  private void start(ByteString wire) throws IOException {
    parsed = ObjectPage.getDefaultInstance();
    parsedEntries = 0;
    continuationToken = "";
    record = null;
    name.length = 0;
    ByteString grouped = ByteString.EMPTY;
    CodedInputStream in = wire.newCodedInput();
    for (int tag; (tag = in.readTag()) != 0; ) {
      int field = WireFormat.getTagFieldNumber(tag);
      if (field == ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER) {
        continuationToken = in.readString();
      } else if (field == ObjectPage.GROUPED_FIELD_NUMBER && grouped.isEmpty()) {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        grouped = wire.substring(in.getTotalBytesRead() - length, in.getTotalBytesRead());
      } else {
        parsed = ObjectPages.parse(wire);
        continuationToken = parsed.getContinuationToken();
        grouped = ByteString.EMPTY;
        break;
      }
    }
    byte[] bytes = rowBytes.clear().reserve(grouped.size() + Words.SLACK);
    grouped.copyTo(bytes, 0);
    rows.reset(bytes, 0, grouped.size());
  }

  /** Moves to the next entry, or returns false if there is none. */
  public boolean next() {
    if (!rows.next()) {
      return nextParsed();
    }
    name.set(rows.name(), 0, rows.nameLength());
    isPrefix = rows.isPrefix();
    return true;
  }

  private boolean nextParsed() {
    List<ObjectRecord> objects = parsed.getObjectsList();
    int entry = parsedEntries++;
    isPrefix = entry >= objects.size();
    if (!isPrefix) {
      record = objects.get(entry);
      name.set(record.getKey());
      return true;
    } else if (entry - objects.size() < parsed.getPrefixesCount()) {
      name.set(parsed.getPrefixes(entry - objects.size()));
      return true;
    }
    if (record != null
        && ByteString.unsignedLexicographicalComparator().compare(record.getKey(), name.copy())
            > 0) {
      name.set(record.getKey());
    }
    parsed = ObjectPage.getDefaultInstance();
    return false;
  }

  public boolean isPrefix() {
    return isPrefix;
  }

  /** Whether the etag is known to be an MD5, and the storage class to be the standard class. */
  public boolean hasUsualLabel() {
    RecordHead head = rows.head();
    return record == null
        && head.hasHexEtag()
        && head.etagLength == RecordHead.MD5_BYTES
        && head.classNumber() == 0;
  }

  /** Writes the {@link #MD5_DIGITS} of a usual label's etag. */
  public void fillMd5(byte[] out, int at) {
    Words.unpackDigits(rows.label(), rows.head().etagAt, out, at, MD5_DIGITS);
  }

  public Span etag() {
    RecordHead head = rows.head();
    if (record != null) {
      etag.set(record.getEtagBytes());
    } else if (head.hasHexEtag()) {
      Words.unpackDigits(rows.label(), head.etagAt, digits, 0, 2 * head.etagLength);
      etag.set(digits, 0, 2 * head.etagLength);
    } else {
      etag.set(rows.label(), head.etagAt, head.etagLength);
    }
    return etag;
  }

  public Span storageClass() {
    RecordHead head = rows.head();
    if (record != null) {
      storageClass.set(ByteString.copyFromUtf8(StorageClasses.of(record)));
    } else if (head.classNumber() == RecordHead.OTHER_CLASS) {
      storageClass.set(rows.label(), head.classAt, head.classLength);
    } else {
      storageClass.set(CLASSES[head.classNumber()], 0, CLASSES[head.classNumber()].length);
    }
    return storageClass;
  }

  public long size() {
    return record == null ? rows.head().size : record.getSize();
  }

  public long modifiedMs() {
    return record == null ? rows.head().modifiedMs : record.getModifiedMs();
  }

  public long version() {
    return record == null ? rows.head().version : record.getVersion();
  }

  /** Null for a stored row. Otherwise the current object, which may have further fields. */
  public @Nullable ObjectRecord record() {
    return record;
  }

  /** Empty on the last page. */
  public String continuationToken() {
    return continuationToken;
  }
}
