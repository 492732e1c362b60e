package quarry.meta.ledgerview.billing;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.ChangePages;
import quarry.meta.follow.SourceReader;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Reads one page at a time, each with the hash at which the last ended, so that the node checks
 * every link. Pages that are read ahead or shared with the views would pass unchecked.
 */
final class HashWalk {
  private final SourceReader source;

  private final NavigableMap<Long, Long> hashes = new TreeMap<>();

  private long index;
  private SourceReader.@Nullable Call<ChangePage> call;

  HashWalk(SourceReader source, long index, long hash) {
    this.source = source;
    this.index = index;
    note(index, hash);
  }

  long index() {
    return index;
  }

  /** Of the last page, by index. */
  NavigableMap<Long, Long> hashes() {
    return hashes;
  }

  boolean hasReply() {
    return call().isDone();
  }

  /** Returns whether it has reached a later index, and knows the hash there. */
  boolean takeReply() {
    ChangePage page = call().get().body();
    call = null;
    if (page.getLastIndex() <= index || page.getCursor().getHash() == 0) {
      return false;
    }
    index = page.getLastIndex();
    hashes.clear();
    ChangePages.allEntries(page).forEach(entry -> note(entry.getIndex(), entry.getHash()));
    note(index, page.getCursor().getHash());
    return true;
  }

  private SourceReader.Call<ChangePage> call() {
    call = call != null ? call : source.resume(index, hashes.getOrDefault(index, 0L));
    return call;
  }

  private void note(long at, long hash) {
    if (hash != 0) {
      hashes.put(at, hash);
    }
  }
}
