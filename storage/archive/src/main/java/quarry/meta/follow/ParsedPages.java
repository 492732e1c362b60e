package quarry.meta.follow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Lets readers that are given the same page of changes parse it once between them. A parsed page is
 * held weakly, so the collector never has to copy one for a reader that is behind. That reader
 * parses it again. Thread-safe.
 */
public final class ParsedPages {
  /** About a second of the heaviest traffic. */
  private static final int MAX_PAGES = 256;

  private static final class Page {
    final ByteString body;
    private @Nullable ChangePage parsed;

    Page(ByteString body) {
      this.body = body;
    }

    synchronized ChangePage parsed() throws InvalidProtocolBufferException {
      if (parsed == null) {
        parsed = SourceReader.parse(body, ChangePage.parser());
      }
      return parsed;
    }
  }

  /** The newest first. */
  private final Deque<WeakReference<Page>> pages = new ArrayDeque<>();

  ChangePage parse(ByteString body) throws InvalidProtocolBufferException {
    return pageOf(body).parsed();
  }

  @SuppressWarnings("ReferenceEquality") // Shared replies have the very same body.
  private synchronized Page pageOf(ByteString body) {
    for (WeakReference<Page> held : pages) {
      Page page = held.get();
      if (page != null && page.body == body) {
        return page;
      }
    }
    if (pages.size() == MAX_PAGES) {
      pages.removeLast();
    }
    Page page = new Page(body);
    pages.addFirst(new WeakReference<>(page));
    return page;
  }
}
