package quarry.meta.listenerstore.run;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;

/** Numbers, seals and writes the pages of one new run, and offers them to the pool. */
final class PageOutput {
  /** A write of this size costs the disk little more per byte than any longer one. */
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  final long id;
  final PagePool.Table table = new PagePool.Table(0);

  /** The next page is built here, at {@link #offset}. */
  final byte[] buffer;

  private final Folder.Writer file;
  private final @Nullable PagePool pool;
  private final FileChecksum checksum = new FileChecksum();
  private int buffered;
  private int pages;

  PageOutput(Folder folder, long id, long expectedBytes, @Nullable PagePool pool)
      throws IOException {
    this.id = id;
    this.pool = pool;
    this.buffer =
        new byte[Math.clamp(expectedBytes, PageFormat.SIZE, MAX_BUFFER_BYTES) & -PageFormat.SIZE];
    this.file = folder.create(RunSummary.nameOf(id));
  }

  int offset() {
    return buffered;
  }

  int pages() {
    return pages;
  }

  /**
   * Takes the page that has been built.
   *
   * @param isHot whether it is worth the place of another page in the pool
   */
  void emit(boolean isHot) throws IOException {
    PageFormat.seal(buffer, buffered, id, pages);
    if (pool != null) {
      if (pages == table.size()) {
        table.resize(2 * pages + 1);
      }
      pool.put(table, pages, buffer, buffered, isHot ? PagePool.Rank.HOT : PagePool.Rank.SPARE);
    }
    pages++;
    buffered += PageFormat.SIZE;
    if (buffered == buffer.length) {
      drain();
    }
  }

  /** Makes the file's contents durable, and returns its checksum. */
  long finish() throws IOException {
    drain();
    file.sync();
    file.close();
    table.resize(pages);
    return checksum.value();
  }

  /** Leaves the file for the next opening to delete. */
  void abandon() {
    file.close();
    if (pool != null) {
      pool.drop(table);
    }
  }

  private void drain() throws IOException {
    checksum.update(buffer, buffered);
    file.append(buffer, buffered);
    buffered = 0;
  }
}
