package quarry.meta.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.Op;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.VersionListPage;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;

/** Does one operation to every object in a folder: a page of its listing at a time, as a batch. */
final class FolderBatches {
  private static final Duration PROGRESS_GAP = Duration.ofSeconds(2);

  /** A batch fails if another writer has removed one of its keys, and is then listed again. */
  private static final int TRIES_PER_BATCH = 10;

  private final Session session;
  private final Output output;
  private final ObjectPath folder;
  private final String verb;
  private UnaryOperator<List<ObjectInfo>> choice = UnaryOperator.identity();
  private String lastKey = "";
  private int batchKeys = Limits.BATCH_KEYS;
  private long objects;
  private boolean isEmpty = true;

  /**
   * @param verb such as "Removed"
   */
  FolderBatches(Session session, Output output, ObjectPath folder, String verb) {
    this.session = session;
    this.output = output;
    this.folder = folder;
    this.verb = verb;
  }

  /**
   * Emptying a whole bucket ends its migration, so that no earlier inventory fills it again. That
   * frees blobs, so it comes only after every delete has succeeded. A second pass then removes what
   * an import has added behind the first.
   */
  void remove() {
    awaitEarlierWrites(folder);
    if (folder.key().isEmpty() && isMigrating()) {
      walk(DeleteOp::of);
      session.migrations().finish(folder.bucket());
      lastKey = "";
      output.noteDone(
          "The migration has ended. Run the command again to remove any objects that are left.",
          Output.object().put("objects", objects));
      output.err().println("Finished the migration of " + folder.bucket());
    }
    run(DeleteOp::of);
  }

  /** Prepares to fill another folder. Leaves out this one's marker if it would get an empty key. */
  FolderBatches into(ObjectPath target) {
    awaitEarlierWrites(target);
    if (target.key().isEmpty() && !folder.key().isEmpty()) {
      lastKey = folder.key();
      if (session.stat(folder.bucket(), folder.key()).object().isPresent()) {
        output.err().println("Left out " + folder + ", since a bucket's root has no marker");
      }
    }
    return this;
  }

  /** Does the operation only to those objects of each page that this function returns. */
  FolderBatches choosing(UnaryOperator<List<ObjectInfo>> wanted) {
    choice = wanted;
    return this;
  }

  /** Goes through the folder once, in order, and prints the result. */
  void run(Function<String, Op> operation) {
    refuseMigration();
    walk(operation);
    printResult();
  }

  private void printResult() {
    output.print(
        () ->
            isEmpty
                ? "There is nothing under " + folder
                : done() + ", atomic by batch, by index " + session.index(),
        () -> Output.object().put("objects", objects).put("index", session.index()));
  }

  /** Old versions go before their key's latest, so that none is uncovered meanwhile. */
  void removeVersions() {
    awaitEarlierWrites(folder);
    refuseMigration();
    List<ObjectVersion> held = new ArrayList<>();
    ListQuery query = ListQuery.of(folder.bucket()).prefix(folder.key());
    for (VersionListPage page : session.versions().listAll(query)) {
      List<ObjectVersion> ready = new ArrayList<>();
      for (ObjectVersion version : page.versions()) {
        if (version.isLatest()) {
          ready.addAll(held);
          held.clear();
        }
        (version.isLatest() ? held : ready).add(version);
      }
      removeVersions(ready);
    }
    removeVersions(held);
    printResult();
  }

  private void removeVersions(List<ObjectVersion> versions) {
    for (int from = 0; from < versions.size(); ) {
      List<ObjectVersion> some =
          versions.subList(from, Math.min(versions.size(), from + batchKeys));
      try {
        session.batch(
            folder.bucket(),
            some.stream().<Op>map(each -> DeleteOp.of(each.key()).versionId(each.id())).toList());
      } catch (QuarryException e) {
        if (e.code() != ErrorCode.INVALID_ARGUMENT || some.size() == 1) {
          throw e;
        }
        batchKeys = some.size() / 2;
        continue;
      }
      from += some.size();
      objects += some.size();
      isEmpty = false;
      noteDone();
    }
  }

  private void noteDone() {
    output.noteDone(
        done() + ". Run the command again for the rest.", Output.object().put("objects", objects));
  }

  private void walk(Function<String, Op> operation) {
    long shownAt = System.nanoTime();
    for (int batches = 1; nextBatch(operation); batches++) {
      noteDone();
      if (batches == 2) {
        output.err().println("Each batch of up to 1,000 keys is atomic, but the whole is not.");
      }
      if (System.nanoTime() - shownAt > PROGRESS_GAP.toNanos()) {
        output.err().println(done() + " so far");
        shownAt = System.nanoTime();
      }
    }
  }

  /**
   * A listing misses a write of unknown outcome that has yet to commit. A write is ordered after
   * it, even this one, which cannot succeed.
   */
  private void awaitEarlierWrites(ObjectPath writable) {
    String key = writable.key().isEmpty() ? "/" : writable.key();
    try {
      session.delete(writable.bucket(), DeleteOp.of(key).ifVersion(Long.MAX_VALUE));
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_KEY && e.code() != ErrorCode.PRECONDITION_FAILED) {
        throw e;
      }
    }
  }

  /** The listing would miss the keys that have yet to be imported. */
  private void refuseMigration() {
    if (isMigrating()) {
      throw new IllegalArgumentException(
          ("%s is in a migration, so %s may have keys that are not yet imported. Import them, and"
                  + " run 'quarry-meta migration finish %s' first. Nothing was changed")
              .formatted(folder.bucket(), folder, folder.bucket()));
    }
  }

  private boolean isMigrating() {
    return session.migrations().tracking(folder.bucket()).getState()
        == DeleteTracking.State.MIGRATING;
  }

  /** Returns false if there was nothing left. */
  private boolean nextBatch(Function<String, Op> operation) {
    ListQuery query = ListQuery.of(folder.bucket()).prefix(folder.key()).startAfter(lastKey);
    for (int tries = 1; ; ) {
      List<ObjectInfo> page = firstObjects(query);
      if (page.isEmpty()) {
        return false;
      }
      List<String> keys = choice.apply(page).stream().map(ObjectInfo::key).toList();
      try {
        if (!keys.isEmpty()) {
          session.batch(folder.bucket(), keys.stream().map(operation).toList());
        }
        objects += keys.size();
        lastKey = page.getLast().key();
        isEmpty = false;
        return true;
      } catch (QuarryException e) {
        if (e.code() == ErrorCode.INVALID_ARGUMENT && keys.size() > 1) {
          batchKeys = keys.size() / 2;
        } else if (e.code() != ErrorCode.NO_SUCH_KEY || tries++ == TRIES_PER_BATCH) {
          throw e;
        }
      }
    }
  }

  /** A page may be empty though more follow. */
  private List<ObjectInfo> firstObjects(ListQuery query) {
    for (ListPage page : session.listAll(query)) {
      if (!page.objects().isEmpty()) {
        return page.objects().stream().limit(batchKeys).toList();
      }
    }
    return List.of();
  }

  private String done() {
    String count = String.format(Locale.ROOT, "%,d object%s", objects, objects == 1 ? "" : "s");
    return verb + " " + count + " from " + folder;
  }
}
