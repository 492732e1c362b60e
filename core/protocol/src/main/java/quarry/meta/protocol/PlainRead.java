package quarry.meta.protocol;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import java.util.Arrays;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/**
 * A valid stat, or a valid list with no pin, filter or full records, decoded in place. Its texts
 * are positions in {@link PlainReads#bytes}. It declines any other frame, and leaves that for the
 * generated parser and {@link Validation} to judge. Its fields are valid until it is reused.
 */
public final class PlainRead {
  private static final int TEXT = WIRETYPE_LENGTH_DELIMITED;
  private static final int ID = Request.ID_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int STALENESS = Request.MAX_STALENESS_MS_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int MIN_INDEX = Request.MIN_INDEX_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int CLUSTER_ID = Request.CLUSTER_ID_FIELD_NUMBER << 3 | TEXT;
  private static final int HISTORY_ID = Request.HISTORY_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
  private static final int SEEN_INDEX = Request.SEEN_INDEX_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int SEEN_ERA = Request.SEEN_ERA_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
  private static final int PAGE_FORM = Request.PAGE_FORM_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int COMPLETE = Request.REQUIRE_COMPLETE_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int STAT = Request.STAT_FIELD_NUMBER << 3 | TEXT;
  private static final int LIST = Request.LIST_OBJECTS_FIELD_NUMBER << 3 | TEXT;

  private static final int STAT_BUCKET = Stat.BUCKET_FIELD_NUMBER << 3 | TEXT;
  private static final int KEY = Stat.KEY_FIELD_NUMBER << 3 | TEXT;

  private static final int LIST_BUCKET = ListObjects.BUCKET_FIELD_NUMBER << 3 | TEXT;
  private static final int PREFIX = ListObjects.PREFIX_FIELD_NUMBER << 3 | TEXT;
  private static final int DELIMITER = ListObjects.DELIMITER_FIELD_NUMBER << 3 | TEXT;
  private static final int START_AFTER = ListObjects.START_AFTER_FIELD_NUMBER << 3 | TEXT;
  private static final int MAX_KEYS = ListObjects.MAX_KEYS_FIELD_NUMBER << 3 | WIRETYPE_VARINT;
  private static final int TOKEN = ListObjects.CONTINUATION_TOKEN_FIELD_NUMBER << 3 | TEXT;

  private static final long NO_BOUND = -1;

  public long id;
  public long minIndex;
  public long seenIndex;
  public boolean isList;
  public int bucketAt;
  public int bucketLength;

  // A stat's key, or a list's prefix.
  public int nameAt;
  public int nameLength;

  // Only a list has these.
  public int pageForm;
  public int pageKeys;
  public int delimiterAt;
  public int delimiterLength;
  public int startAfterAt;
  public int startAfterLength;
  public int tokenAt;
  public int tokenLength;

  // Its own fields of a Reply, in PlainReads.replies. The length is 0 until it is answered.
  public int replyAt;
  public int replyLength;

  /** Whether another call has taken it over from its batch. */
  public boolean isDetached;

  int frameAt;
  int frameLength;

  // The envelope, which the reads of a batch share.
  private long maxStalenessMs;
  private boolean hasHistoryId;
  private long historyId;
  private boolean hasSeenEra;
  private long seenEra;
  private boolean requiresComplete;
  private int clusterIdAt;
  private int clusterIdLength;

  PlainRead() {}

  /** Returns whether the scanner's frame is a plain read. */
  boolean decode(FieldScanner in) {
    clear();
    boolean hasOperation = false;
    while (in.hasMore()) {
      int tag = in.tag();
      switch (tag) {
        case ID -> id = in.varint();
        case MIN_INDEX -> minIndex = in.varint();
        case SEEN_INDEX -> seenIndex = in.varint();
        case PAGE_FORM -> pageForm = (int) in.varint();
        case COMPLETE -> requiresComplete = in.varint() != 0;
        case STALENESS -> maxStalenessMs = Integer.toUnsignedLong((int) in.varint());
        case HISTORY_ID -> {
          hasHistoryId = true;
          historyId = in.fixed64();
        }
        case SEEN_ERA -> {
          hasSeenEra = true;
          seenEra = in.fixed64();
        }
        case CLUSTER_ID -> {
          clusterIdLength = in.label(Limits.ID_BYTES);
          clusterIdAt = in.textAt();
        }
        case STAT, LIST -> {
          in.require(!hasOperation);
          hasOperation = true;
          decodeOperation(in, tag);
        }
        default -> in.require(false);
      }
    }
    return in.isSound()
        && hasOperation
        && minIndex >= 0
        && (isList || nameLength > 0)
        && (in.isSimpleBucket(bucketAt, bucketLength)
            || FieldRules.isBucket(in.ascii(bucketAt, bucketLength)));
  }

  boolean sharesEnvelopeWith(PlainRead other, byte[] bytes) {
    return maxStalenessMs == other.maxStalenessMs
        && hasHistoryId == other.hasHistoryId
        && historyId == other.historyId
        && hasSeenEra == other.hasSeenEra
        && seenEra == other.seenEra
        && requiresComplete == other.requiresComplete
        && clusterIdLength == other.clusterIdLength
        && (clusterIdLength == 0
            || Arrays.equals(
                bytes,
                clusterIdAt,
                clusterIdAt + clusterIdLength,
                bytes,
                other.clusterIdAt,
                other.clusterIdAt + clusterIdLength));
  }

  private void decodeOperation(FieldScanner in, int tag) {
    isList = tag == LIST;
    int outerEnd = in.enterMessage();
    while (in.hasMore()) {
      if (isList) {
        decodeListField(in);
      } else {
        decodeStatField(in);
      }
    }
    in.leaveMessage(outerEnd);
  }

  private void decodeStatField(FieldScanner in) {
    switch (in.tag()) {
      case STAT_BUCKET -> decodeBucket(in);
      case KEY -> {
        nameLength = in.utf8(Limits.KEY_BYTES);
        nameAt = in.textAt();
      }
      default -> in.require(false);
    }
  }

  private void decodeListField(FieldScanner in) {
    switch (in.tag()) {
      case LIST_BUCKET -> decodeBucket(in);
      case MAX_KEYS -> pageKeys = Limits.pageKeys((int) in.varint());
      case PREFIX -> {
        nameLength = in.utf8(Limits.LIST_TERM_BYTES);
        nameAt = in.textAt();
      }
      case DELIMITER -> {
        delimiterLength = in.utf8(Limits.LIST_TERM_BYTES);
        delimiterAt = in.textAt();
      }
      case START_AFTER -> {
        startAfterLength = in.utf8(Limits.LIST_TERM_BYTES);
        startAfterAt = in.textAt();
      }
      case TOKEN -> {
        tokenLength = in.label(Limits.TOKEN_BYTES);
        tokenAt = in.textAt();
      }
      default -> in.require(false);
    }
  }

  /**
   * Only the last of several names would be checked, but protobuf refuses any that is not UTF-8.
   */
  private void decodeBucket(FieldScanner in) {
    in.require(bucketLength == 0);
    bucketLength = in.bytes(Limits.BUCKET_BYTES);
    bucketAt = in.textAt();
  }

  private void clear() {
    id = 0;
    minIndex = 0;
    seenIndex = 0;
    bucketLength = 0;
    nameAt = 0;
    nameLength = 0;
    pageForm = 0;
    pageKeys = Limits.PAGE_KEYS;
    delimiterAt = 0;
    delimiterLength = 0;
    startAfterAt = 0;
    startAfterLength = 0;
    tokenAt = 0;
    tokenLength = 0;
    replyLength = 0;
    isDetached = false;
    maxStalenessMs = NO_BOUND;
    hasHistoryId = false;
    historyId = 0;
    hasSeenEra = false;
    seenEra = 0;
    requiresComplete = false;
    clusterIdAt = 0;
    clusterIdLength = 0;
  }
}
