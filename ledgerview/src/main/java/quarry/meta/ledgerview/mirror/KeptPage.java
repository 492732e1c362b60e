package quarry.meta.ledgerview.mirror;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import quarry.meta.client.ChangePages;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.SplitMessage;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.LogCursor;

/** A page of changes in wire form. Each view parses the entries on its own thread. */
record KeptPage(Span span, ByteString body) {
  /**
   * The entries that a page covers.
   *
   * @param afterHash what the node compared with its own log at {@code afterIndex}, or 0
   */
  record Span(long afterIndex, long afterHash, long lastIndex, long lastHash, long historyId) {
    boolean leadsTo(Span next) {
      return lastIndex == next.afterIndex && lastHash == next.afterHash;
    }
  }

  /** Takes the body of the reply to a read after that position. */
  static KeptPage of(LogPosition after, ByteString body) {
    try {
      ByteString rest = SplitMessage.of(body, ChangePage.ENTRIES_FIELD_NUMBER).rest();
      ChangePage page = ChangePage.parseFrom(rest);
      LogCursor end = page.getCursor();
      return new KeptPage(
          new Span(
              after.index(), after.hash(), page.getLastIndex(), end.getHash(), end.getHistoryId()),
          body);
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  /**
   * Makes one page of several that each {@link Span#leadsTo} the next. Messages that follow each
   * other parse as one, with the entries of all. Its eras, which no view reads, are incomplete.
   */
  static KeptPage join(List<KeptPage> pages) {
    if (pages.size() == 1) {
      return pages.getFirst();
    }
    ByteString body = ByteString.EMPTY;
    try {
      for (KeptPage page : pages.subList(0, pages.size() - 1)) {
        body = body.concat(SplitMessage.of(page.body, ChangePage.CURSOR_FIELD_NUMBER).rest());
      }
    } catch (IOException e) {
      throw malformed(e);
    }
    Span first = pages.getFirst().span;
    Span last = pages.getLast().span;
    return new KeptPage(
        new Span(first.afterIndex, first.afterHash, last.lastIndex, last.lastHash, last.historyId),
        ByteString.copyFrom(body.concat(pages.getLast().body).toByteArray()));
  }

  /** Whether a node with this page's log would take a cursor with this history and hash. */
  boolean accepts(long historyId, LogPosition cursor) {
    if (historyId != 0 && historyId != span.historyId) {
      return false;
    } else if (cursor.hash() == LogPosition.UNKNOWN) {
      return true;
    } else if (cursor.index() == span.afterIndex) {
      return cursor.hash() == span.afterHash;
    }
    try {
      return ChangePages.allEntries(ChangePage.parseFrom(body)).stream()
          .anyMatch(
              entry -> entry.getIndex() == cursor.index() && entry.getHash() == cursor.hash());
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  private static IllegalStateException malformed(IOException cause) {
    return new IllegalStateException("the cluster sent a malformed reply", cause);
  }
}
