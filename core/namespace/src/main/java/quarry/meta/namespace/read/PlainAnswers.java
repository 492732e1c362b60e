package quarry.meta.namespace.read;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.CompleteMark;
import quarry.meta.namespace.codec.PageForms;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.StoreView;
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
  private static final byte[] NO_SUCH_BUCKET = ReadReplies.noSuchBucket(0).toByteArray();
  private static final byte[] NOT_COMPLETE = CompleteBucketRead.refusal(0).toByteArray();

  /** What reads are answered from. */
  record Source(BatchReader reader, StoreView rows, long index, Tokens tokens) {}

  private final ReadBatch lookups;
  private final BatchAnswers found;
  private final boolean[] hasBadToken;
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

  /** Adds a batch's lookups, and returns the number of the first. */
  int add(PlainReads batch, boolean requiresComplete, Tokens tokens) {
    int first = lookups.size();
    byte[] texts = batch.bytes();

    for (int i = 0; i < batch.count(); i++) {
      PlainRead read = batch.get(i);
      if (read.isDetached) {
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
    return first;
  }

  /**
   * Gives a batch its replies, which are valid until the next call. Batches must come in the order
   * in which they were added. A read that the store defers, or whose token is bad, gets none.
   *
   * @return the first read that was not tried because the replies had grown long, or the count
   */
  int answer(PlainReads batch, boolean requiresComplete, int firstLookup, Source source) {
    replies.clear();
    index.clear().varintTag(Reply.INDEX_FIELD_NUMBER).varint(source.index);
    int lookup = firstLookup;
    int next = 0;
    // What the store has found already is used, so that it need not be found again.
    for (;
        next < batch.count() && replies.size() < (lookup < foundBelow ? MOST_BYTES : ENOUGH_BYTES);
        next++) {
      PlainRead read = batch.get(next);
      if (read.isDetached) {
        continue;
      }
      Outcome mark = requiresComplete ? outcome(lookup++, source) : Outcome.FOUND;
      read.replyAt = replies.size();
      if (mark == Outcome.FOUND) {
        reply(read, batch.bytes(), lookup, source);
      } else if (mark != Outcome.DEFERRED) {
        replies.varintField(Reply.INDEX_FIELD_NUMBER, source.index).raw(NOT_COMPLETE);
      }
      read.replyLength = replies.size() - read.replyAt;
      lookup++;
    }
    batch.setReplies(replies.array());
    if (replies.size() > MOST_BYTES) {
      replies = new ByteWriter(0);
    }
    return next;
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
      foundBelow = source.reader.answer(source.rows, lookups, lookup, lookups.size(), found);
    }
    return found.outcome(lookup);
  }

  private void reply(PlainRead read, byte[] texts, int lookup, Source source) {
    Outcome outcome = outcome(lookup, source);
    if (outcome == Outcome.DEFERRED || (read.isList && hasBadToken[lookup])) {
      return;
    }
    Words.copy(index.array(), 0, replies.room(Words.SLACK), replies.size(), index.size());
    replies.advance(index.size());
    if (outcome == Outcome.FOUND) {
      int body = replies.beginMessage(Reply.BODY_FIELD_NUMBER);
      if (read.isList) {
        writePage(read, texts, lookup, source.tokens);
      } else {
        Records.writeWhole(found.bytes(), found.start(lookup), found.end(lookup), replies);
      }
      replies.endMessage(body);
    } else if (outcome == Outcome.NO_SUCH_BUCKET) {
      replies.raw(NO_SUCH_BUCKET);
    } else if (!read.isList) {
      replies.raw(NO_SUCH_KEY);
    }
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
