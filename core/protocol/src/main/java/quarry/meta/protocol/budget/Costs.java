package quarry.meta.protocol.budget;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.protocol.wire.VersionPage;
import quarry.meta.protocol.wire.Write;

/** How much memory requests and replies are taken to need. Each figure errs on the high side. */
public final class Costs {
  /** The objects that follow a request through a node: its call, its ticket and its tasks. */
  public static final int CALL_BYTES = 256;

  /**
   * A parsed field or JSON value, apart from its content: object headers, and its parent's slot.
   */
  public static final int PART_BYTES = 96;

  /** A stat that waits for the disk: its fetch, its keys and its callbacks. */
  public static final int WAITING_STAT_BYTES = 1 << 10;

  /** A listing also keeps a cursor, and some entries. One fits in a connection's allowance. */
  public static final int WAITING_LIST_BYTES = 12 << 10;

  // What such a request usually has. Its few optional fields add under 1 KiB.
  private static final int STAT_PARTS = 3;
  private static final int PLAIN_READ_PARTS = 6;
  private static final int SINGLE_WRITE_PARTS = 10;

  /** A shorter page is parsed without being weighed: it cannot grow past a few megabytes. */
  private static final int SHORT_PAGE_BYTES = 64 << 10;

  private static final Map<Request.OperationCase, ParseCost> PAGES =
      Map.of(
          Request.OperationCase.LIST_OBJECTS,
          ParseCost.of(ObjectPage.getDescriptor()),
          Request.OperationCase.LIST_VERSIONS,
          ParseCost.of(VersionPage.getDescriptor()),
          Request.OperationCase.SCAN,
          ParseCost.of(ScanPage.getDescriptor()));

  private Costs() {}

  /**
   * The parsed form of a page, for a front end that must translate it. Other replies are small, or
   * are parsed one record at a time.
   */
  public static long ofParsing(Request request, ByteString body) throws IOException {
    ParseCost page = body.size() > SHORT_PAGE_BYTES ? PAGES.get(request.getOperationCase()) : null;
    return page == null ? 0 : body.size() + page.cost(body.newCodedInput());
  }

  /** A message as it arrived, and the content of its parsed form. Add {@link ParseCost#cost}. */
  public static long ofFrame(long length) {
    return CALL_BYTES + 2 * length;
  }

  /**
   * The parts of a stat or a single write that repeats no field, or else 0. Unknown fields are not
   * counted: a request with any is refused at once.
   */
  public static int partsOfCommon(Request request) {
    Write write = request.getWrite();
    if (request.getCallerBucketsCount() > 0) {
      return 0;
    } else if (request.hasStat()) {
      return STAT_PARTS;
    }
    boolean isPlainPut = write.hasPut() && write.getPut().getRecord().getUserMetadataCount() == 0;
    return isPlainPut || write.hasDelete() || write.hasRename() ? SINGLE_WRITE_PARTS : 0;
  }

  /** The reads of a batch, each of which may have to go on as a call of its own. */
  public static long ofBatch(PlainReads batch) {
    return batch.attached() * (ofFrame(0) + PLAIN_READ_PARTS * PART_BYTES)
        + 2L * batch.attachedBytes();
  }

  /** An HTTP body, its parsed text, and the request made of that. Add its parts. */
  public static long ofBody(long length) {
    return 3 * length;
  }

  /** A reply is built in an array that doubles. */
  static long ofBuilding(long replyBytes) {
    return 2 * replyBytes;
  }
}
