package quarry.meta.namespace.read;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.codec.PageForms;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.state.NamespaceView;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.protocol.PlainRead;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.rows.Words;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Reply;

/**
 * Turns batches of plain reads into a store's lookups, and what those find into replies. The store
 * is given several batches at once, so that it can overlap their memory accesses. Used on one
 * thread.
 */
final class PlainAnswers {
  /** A read looks up its bucket's complete mark too, if it requires that. */
  static final int LOOKUPS_PER_READ = 2;

  /** No budget pays for replies while they are built, so a batch stops once they are this long. */
  private static final int ENOUGH_BYTES = 128 << 10;

  /** What the store has found is used up to this length. A page can grow 400-fold in its reply. */
  private static final int MOST_BYTES = 4 * ENOUGH_BYTES;

  private static final byte[] NO_SUCH_KEY = ReadReplies.noSuchKey(0).toByteArray();
  private static final byte[] NO_CURRENT_OBJECT = ReadReplies.miss(0, true).toByteArray();
  private static final byte[] NO_SUCH_BUCKET = ReadReplies.noSuchBucket(0).toByteArray();
  private static final byte[] NOT_COMPLETE = CompleteBucketRead.refusal(0).toByteArray();

  /** What reads are answered from. */
  record Source(BatchReader reader, NamespaceView view, Tokens tokens) {}

  private final ReadBatch lookups;
  private final BatchAnswers found;
  private final boolean[] hasBadToken;

  /** For each read of the last batch that got no reply, what it lacks, if that is known. */
  private final @Nullable PageWait[] waits = new PageWait[PlainReads.MAX_READS];

  private final PageForms pages = new PageForms();
  private ByteWriter replies = new ByteWriter(0);

  /** The field with which every reply starts. */
  private final ByteWriter index = new ByteWriter(Words.SLACK);

  /** The answers reach up to this lookup. */
  private int foundBelow;

  PlainAnswers(int maxLookups) {
    lookups = new ReadBatch(maxLookups);
    found = new BatchAnswers(maxLookups, ENOUGH_BYTES);
    hasBadToken = new boolean[maxLookups];
  }

  void clear() {
    lookups.clear();
    foundBelow = 0;
  }

  /** Adds a batch's lookups, and notes the number of the first. */
  void add(GatheredReads gathered, Tokens tokens) {
    gathered.firstLookup = lookups.size();
    PlainReads batch = gathered.reads;
    boolean requiresComplete = gathered.requiresComplete();
    byte[] texts = batch.bytes();

    for (int i = 0; i < batch.count(); i++) {
      PlainRead read = batch.get(i);
      if (read.isDetached || gathered.loadedValue(i) != null) {
        continue;
      }
      if (requiresComplete) {
        byte[] mark = CompleteMark.key(bucketOf(read, texts));
        lookups.addRow(mark, 0, mark.length);
      }
      if (read.isList) {
        addList(read, texts, tokens);
      } else {
        lookups.addStat(texts, read.bucketAt, read.bucketLength, read.nameAt, read.nameLength);
      }
    }
  }

  /**
   * Gives a batch its replies, which are valid until the next call. Batches must come in the order
   * in which they were added. A read that the store defers, or whose token is bad, gets none.
   *
   * @return the first read that was not tried because the replies had grown long, or the count
   */
  int answer(GatheredReads gathered, Source source) {
    PlainReads batch = gathered.reads;
    boolean requiresComplete = gathered.requiresComplete();
    replies.clear();
    index.clear().varintTag(Reply.INDEX_FIELD_NUMBER).varint(source.view.index());
    int lookup = gathered.firstLookup;
    int next = 0;
    // What the store has found already is used, so that it need not be found again.
    for (;
        next < batch.count() && replies.size() < (lookup < foundBelow ? MOST_BYTES : ENOUGH_BYTES);
        next++) {
      PlainRead read = batch.get(next);
      if (read.isDetached) {
        continue;
      }
      read.replyAt = replies.size();
      byte[] loaded = gathered.loadedValue(next);
      if (loaded != null) {
        writeIndex();
        writeRecord(loaded, 0, loaded.length);
      } else {
        Outcome mark = requiresComplete ? outcome(lookup++, source) : Outcome.FOUND;
        if (mark == Outcome.FOUND) {
          reply(next, batch, lookup, source);
        } else if (mark == Outcome.DEFERRED) {
          PageWait wait = found.takeWait(lookup - 1);
          waits[next] = wait == null ? null : wait.withoutValue();
        } else {
          replies.varintField(Reply.INDEX_FIELD_NUMBER, source.view.index()).raw(NOT_COMPLETE);
        }
        lookup++;
      }
      read.replyLength = replies.size() - read.replyAt;
    }
    batch.setReplies(replies.array());
    if (replies.size() > MOST_BYTES) {
      replies = new ByteWriter(0);
    }
    return next;
  }

  /** For a read that the last {@link #answer} tried and gave no reply: what it lacks, if known. */
  @Nullable PageWait takeWait(int read) {
    PageWait wait = waits[read];
    waits[read] = null;
    return wait;
  }

  private void addList(PlainRead list, byte[] texts, Tokens tokens) {
    int lookup =
        lookups.addList(
            texts, list.bucketAt, list.bucketLength, list.nameAt, list.nameLength, list.pageKeys);
    lookups.setDelimiter(texts, list.delimiterAt, list.delimiterLength);
    hasBadToken[lookup] = false;
    if (list.tokenLength == 0) {
      lookups.setStartAfter(texts, list.startAfterAt, list.startAfterLength);
      return;
    }
    ByteString token = unsafeWrap(texts, list.tokenAt, list.tokenLength);
    ByteString lastName = tokens.decode(0, bucketOf(list, texts), token);
    if (lastName == null) {
      hasBadToken[lookup] = true;
    } else {
      lookups.setStartAfter(lastName.toByteArray(), 0, lastName.size());
    }
  }

  private Outcome outcome(int lookup, Source source) {
    if (lookup >= foundBelow) {
      foundBelow = source.reader.answer(source.view.rows(), lookups, lookup, lookups.size(), found);
    }
    return found.outcome(lookup);
  }

  private void reply(int number, PlainReads batch, int lookup, Source source) {
    PlainRead read = batch.get(number);
    Outcome outcome = outcome(lookup, source);
    if (read.isList && hasBadToken[lookup]) {
      waits[number] = null;
      return;
    } else if (outcome == Outcome.DEFERRED) {
      waits[number] = found.takeWait(lookup);
      return;
    }
    writeIndex();
    if (outcome == Outcome.FOUND && read.isList) {
      int body = replies.beginMessage(Reply.BODY_FIELD_NUMBER);
      writePage(read, batch.bytes(), lookup, source.tokens);
      replies.endMessage(body);
    } else if (outcome == Outcome.FOUND) {
      writeRecord(found.bytes(), found.start(lookup), found.end(lookup));
    } else if (outcome == Outcome.NO_SUCH_BUCKET) {
      replies.raw(NO_SUCH_BUCKET);
    } else if (!read.isList) {
      boolean mayBeHidden =
          source.view.versioned().mayInclude(batch.bytes(), read.bucketAt, read.bucketLength);
      replies.raw(mayBeHidden ? NO_CURRENT_OBJECT : NO_SUCH_KEY);
    }
  }

  private void writeIndex() {
    Words.copy(index.array(), 0, replies.room(Words.SLACK), replies.size(), index.size());
    replies.advance(index.size());
  }

  private void writeRecord(byte[] stored, int from, int to) {
    int body = replies.beginMessage(Reply.BODY_FIELD_NUMBER);
    Records.writeWhole(stored, from, to, replies);
    replies.endMessage(body);
  }

  private void writePage(PlainRead list, byte[] texts, int lookup, Tokens tokens) {
    pages.write(list.pageForm, found.bytes(), found.start(lookup), found.end(lookup), replies);
    int nameLength = found.lastNameLength(lookup);
    if (nameLength > 0) {
      ByteString lastName = unsafeWrap(found.bytes(), found.end(lookup), nameLength);
      byte[] token = tokens.encode(0, bucketOf(list, texts), lastName);
      replies.bytesField(ObjectPage.CONTINUATION_TOKEN_FIELD_NUMBER, token, 0, token.length);
    }
  }

  private static ByteString bucketOf(PlainRead read, byte[] texts) {
    return unsafeWrap(texts, read.bucketAt, read.bucketLength);
  }
}
