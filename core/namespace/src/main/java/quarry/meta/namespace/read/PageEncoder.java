package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.PageForms;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.EntryWriter;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;

/**
 * Encodes a listing's entries as an {@link ObjectPage}, in one or more turns on one thread. A
 * page's size is unknown until it is done, so it is built in the thread's scratch buffer, and then
 * copied once.
 */
final class PageEncoder {
  private record Scratch(
      ByteWriter page, ByteWriter lastKey, EntryWriter entries, PageForms forms) {}

  /** Fits a page of usual keys. Dozens of workers that each kept more would fill a small heap. */
  private static final int KEPT_SCRATCH_BYTES = 256 << 10;

  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(
          () ->
              new Scratch(
                  new ByteWriter(0), new ByteWriter(0), new EntryWriter(), new PageForms()));

  private final Scratch scratch = SCRATCH.get();
  private final boolean full;
  private final int form;
  private final int nameOffset;

  /** The entries so far, once a turn has ended with some. */
  private @Nullable ByteWriter held;

  private byte[] token = {};

  PageEncoder(Request request) {
    this.full = request.getListObjects().getFullRecords();
    this.form = request.getPageFormValue();
    this.nameOffset = Keys.nameOffset(request.getListObjects().getBucketBytes());
  }

  /** Frees this thread's scratch buffer if the page has made it large. */
  static void trimScratch(ByteString page) {
    if (page.size() > KEPT_SCRATCH_BYTES) {
      SCRATCH.remove();
    }
  }

  /** Writes the cursor's row as an {@link ObjectRecord} field. */
  static void writeObject(
      int field, StoreCursor cursor, int nameOffset, boolean full, ByteWriter out) {
    int start = out.beginMessage(field);
    int nameLength = cursor.keyLength() - nameOffset;
    out.bytesField(ObjectRecord.KEY_FIELD_NUMBER, cursor.keyBuffer(), nameOffset, nameLength);
    Records.writeFields(cursor.valueBuffer(), cursor.valueLength(), full, out);
    out.endMessage(start);
  }

  /** Other listings have used the scratch since the last turn, so the next name is sent whole. */
  void beginTurn() {
    scratch.page.clear();
    scratch.lastKey.clear();
    scratch.entries.reset(nameOffset);
  }

  /** Keeps a turn's entries, of which there must be some, and returns the last one's stored key. */
  byte[] endTurn() {
    if (held == null) {
      held = new ByteWriter(2 * scratch.page.size()).raw(scratch.page.toArray());
    }
    return scratch.lastKey.toArray();
  }

  int bytes() {
    return out().size();
  }

  int heldBytes() {
    return held == null ? 0 : held.size();
  }

  /** Whether the next entry must be the page's last. */
  boolean isFull() {
    return full && bytes() > Limits.FULL_PAGE_BYTES;
  }

  /** The name that callers know the first {@code end} bytes of the cursor's stored key by. */
  ByteString nameOf(StoreCursor cursor, int end) {
    return ByteString.copyFrom(cursor.keyBuffer(), nameOffset, end - nameOffset);
  }

  /** Adds the cursor's object, or the common prefix in the first {@code end} bytes of its key. */
  void add(StoreCursor cursor, int end, boolean isPrefix) {
    ByteWriter out = out();
    byte[] key = cursor.keyBuffer();
    if (full && isPrefix) {
      out.bytesField(ObjectPage.PREFIXES_FIELD_NUMBER, key, nameOffset, end - nameOffset);
    } else if (full) {
      writeObject(ObjectPage.OBJECTS_FIELD_NUMBER, cursor, nameOffset, true, out);
    } else if (isPrefix) {
      scratch.entries.prefix(key, end, out);
    } else {
      scratch.entries.object(key, end, cursor.valueBuffer(), 0, cursor.valueLength(), out);
    }
    scratch.lastKey.clear().raw(key, 0, end);
  }

  void addToken(byte[] token) {
    this.token = token;
  }

  ByteString finish() {
    ByteWriter entries = out();
    ByteWriter page = full ? entries : new ByteWriter(entries.size() + token.length + Words.SLACK);
    if (!full && entries.size() > 0) {
      scratch.forms.write(form, entries.room(Words.SLACK), 0, entries.size(), page);
    }
    if (token.length > 0) {
      page.bytesField(ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER, token, 0, token.length);
    }
    return full && held == null ? UnsafeByteOperations.unsafeWrap(page.toArray()) : page.finish();
  }

  private ByteWriter out() {
    return held == null ? scratch.page : held;
  }
}
