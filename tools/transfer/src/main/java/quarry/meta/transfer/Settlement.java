package quarry.meta.transfer;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.transfer.Present.Writer;

/**
 * What a key's rows come to, taken in order over what is stored. The invariant: a key changes, and
 * a row is passed over, only if their order is proved and nothing contradicts it. Otherwise the key
 * stays as it is, and is reported. See journal/import-order.md.
 */
final class Settlement {
  private static final String LISTED_LATER =
      "the key has a later time than the row, but the file may be later still, as after a rename or"
          + " an undelete; if the row is right, give it the time of that change as placedMs";

  private static final String UNDATED_CHANGE =
      "the row gives the same object another class or new headers, and no time shows which is the"
          + " later; if the file is newer than the record, add --reclassify";

  /** What the cluster knows of a row, beyond its times. */
  interface Evidence {
    Evidence NONE = new Evidence() {};

    /** Returns why the row may not change the key, or null if it may. */
    default @Nullable String veto(Row row) {
      return null;
    }

    /** Whether the row is provably from before whatever is stored. */
    default boolean isEarlier(Row row) {
      return false;
    }

    /** Whether the row's file is provably from after the stored record. */
    default boolean isLater(Row row) {
      return false;
    }

    /** Whether the user says that the files' classes are newer than the stored ones. */
    default boolean isVouchedFor() {
      return false;
    }

    /** How late another command's file may have shown the key as it is stored, or 0. */
    default long listedMs() {
      return 0;
    }
  }

  /** The row that decides the key, and the state that it gives. */
  record Winner(Row row, KeyState state) {}

  private record Doubt(Row row, String reason) {}

  /** Counts every row but the winner. */
  final ImportCounts others = new ImportCounts();

  private final @Nullable Present stored;
  private final Evidence evidence;

  /** The unsettled rows that no later row has outdated, in order. */
  private final Deque<Doubt> doubts = new ArrayDeque<>(0);

  private @Nullable Present present;
  private @Nullable Winner winner;

  /** The latest time at which a row shows that the key had the winner's state. */
  private long knownMs;

  private Settlement(@Nullable Present stored, Evidence evidence) {
    this.stored = stored;
    this.present = stored;
    this.evidence = evidence;
  }

  /**
   * Settles the rows by {@link RowOutcome}.
   *
   * @param stored the key's record or tombstone, if it has either
   * @param overwrite whether to take the newest row as it is instead, whatever is stored
   */
  static Settlement of(
      @Nullable Present stored, KeyRows key, Evidence evidence, boolean overwrite) {
    Settlement settlement = new Settlement(overwrite ? null : stored, evidence);

    if (overwrite || (stored == null && key.rows().size() == 1)) {
      settlement.take(key.newest());
      settlement.others.superseded(key.rows().size() - 1);
    } else {
      key.inOrder().forEach(settlement::take);
      settlement.conclude(key);
    }
    return settlement;
  }

  /** Null if the key stays as it is. */
  @Nullable Winner winner() {
    return winner;
  }

  private void take(Row row) {
    Present met = present;
    if (met == null) {
      replaceBy(row);
      return;
    }
    switch (RowOutcome.of(row, met)) {
      case RowOutcome.Superseded _ -> others.superseded(1);
      case RowOutcome.Unsettled(String reason) -> doubts.add(new Doubt(row, rival() + reason));
      case RowOutcome.Replace _ -> replaceBy(row);
      case RowOutcome.Amend(KeyState state) -> change(row, confirmed(met, row, state));
      case RowOutcome.Unchanged _ -> {
        if (winner == null) {
          others.unchanged();
        } else {
          others.superseded(1);
        }
        advance(row, confirmed(met, row, met.state()));
      }
    }
  }

  private static Present confirmed(Present met, Row row, KeyState state) {
    boolean locates = row.state().hasBlobs() && row.state().arrivalMs() > met.located().arrivalMs();
    return new Present(state, met.writer(), locates ? row.state() : met.located());
  }

  private void replaceBy(Row row) {
    change(row, new Present(row.state(), Writer.IMPORT));
  }

  private void change(Row row, Present next) {
    String objection = evidence.veto(row);
    if (objection != null) {
      others.unsettled(row.place(), objection);
      return;
    }
    others.superseded(winner == null ? 0 : 1);
    winner = new Winner(row, next.state());
    knownMs = 0;
    advance(row, next);
  }

  /** A row ends the doubts before it, unless it leaves the key with data that it does not name. */
  private void advance(Row row, Present next) {
    present = next;
    knownMs = Math.max(knownMs, row.knownMs());
    while (!doubts.isEmpty()
        && (row.state().hasData() || !next.state().hasData())
        && Age.ofArrival(row.state(), doubts.getFirst().row.state()) == Age.NEWER) {
      doubts.removeFirst();
      others.superseded(1);
    }
  }

  /** Tests the result against all the evidence, and withdraws it if any doubt is left. */
  private void conclude(KeyRows key) {
    if (doubts.isEmpty() && present != null) {
      Row later = key.listedAfter(present.state(), evidence::isEarlier);
      later = later == null ? returnOfStored(key) : later;
      if (later != null) {
        others.takeBackOnePassedOver();
        doubts.add(new Doubt(later, rival() + LISTED_LATER));
      }
    }

    doubts.forEach(doubt -> others.unsettled(doubt.row.place(), doubt.reason));
    String reason = winner == null ? null : objectionTo(winner);
    if (winner != null && reason != null) {
      others.unsettled(winner.row.place(), reason);
      winner = null;
    }
  }

  private @Nullable String objectionTo(Winner change) {
    if (!doubts.isEmpty()) {
      return "another row of the key is unsettled";
    } else if (isUndated(change)) {
      return UNDATED_CHANGE;
    }
    String reason = isOpenToListing(change) ? Veto.ofListing(knownMs, evidence.listedMs()) : null;
    return reason == null
        ? null
        : reason + "; if the row is still right, give it the present time as placedMs";
  }

  /** Whether a later listing may have shown the key back at the stored state. */
  private boolean isOpenToListing(Winner change) {
    return stored != null
        && (Age.ofArrival(change.state, stored.state()) == Age.NEWER
            || (changesClass(change, stored) && !evidence.isVouchedFor()))
        && !(stored.state().deleted() && change.state.deleted())
        && !change.state.equals(stored.state().timedAs(change.state));
  }

  /**
   * Returns the last row of the winner's file, or of a later one, if it lists the stored object
   * that the winner would remove. That is how a rename away and back reads, if it has no time of
   * its own. An earlier file counts too if its row {@link Row#isOpenEnded}.
   */
  private @Nullable Row returnOfStored(KeyRows key) {
    if (winner == null || stored == null || SameObject.isShown(winner.state, stored.state())) {
      return null;
    }
    Set<Path> files = new HashSet<>();
    for (Row row : key.rows().reversed()) {
      boolean isEarlierFile = files.contains(winner.row.place().file());
      if (files.add(row.place().file())
          && (!isEarlierFile || row.isOpenEnded())
          && !row.givesArrival()
          && !evidence.isEarlier(row)
          && SameObject.isShown(row.state(), stored.state())) {
        return row;
      }
    }
    return null;
  }

  /** Whether it changes the stored object in a way that keeps the time, with no proof of order. */
  private boolean isUndated(Winner change) {
    if (stored == null
        || change.state.equals(stored.state())
        || Age.ofArrival(change.state, stored.state()) == Age.NEWER
        || evidence.isLater(change.row)) {
      return false;
    }
    // Anything else only fills in what an earlier import did not know.
    return stored.writer() != Writer.IMPORT || changesClass(change, stored);
  }

  private static boolean changesClass(Winner change, Present stored) {
    String before = stored.state().record().getStorageClass();
    return !change.state.record().getStorageClass().equals(before);
  }

  private String rival() {
    return winner == null
        ? ""
        : "it repeats the key of %s:%d; "
            .formatted(winner.row.place().file(), winner.row.place().line());
  }
}
