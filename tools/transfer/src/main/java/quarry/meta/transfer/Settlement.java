package quarry.meta.transfer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What a key's rows come to, taken oldest first over what is stored. */
final class Settlement {
  /** A time further ahead of this machine's was given by a wrong clock, and shows no order. */
  private static final Duration CLOCK_MARGIN = Duration.ofMinutes(1);

  /** Objects to a write that the rows' own times would allow. */
  interface Veto {
    /** Returns why the row may not change the key, or null if it may. */
    @Nullable String of(Row row, boolean keyIsStored);
  }

  /** The row that decides the key, and the state that it gives. */
  record Winner(Row row, KeyState state) {}

  /** Counts every row but the winner. */
  final ImportCounts others = new ImportCounts();

  private final @Nullable KeyState stored;
  private final Veto veto;
  private @Nullable Winner winner;

  /**
   * The last row that gave the winner's location, or brought its object with none. Null while that
   * object is the stored one, which no row moves.
   */
  private @Nullable KeyState placedBy;

  private Settlement(@Nullable KeyState stored, Veto veto) {
    this.stored = stored;
    this.veto = veto;
  }

  /**
   * Settles the rows by {@link RowOutcome}.
   *
   * @param stored null if the key is free
   */
  static Settlement over(@Nullable KeyState stored, KeyRows key, Veto veto) {
    Settlement settlement = new Settlement(stored, veto);
    LaterExports.withoutOutdated(key, settlement.others).inOrderOfTime().forEach(settlement::take);
    return settlement;
  }

  /** Takes the newest row as it is, whatever is stored. */
  static Settlement overwriting(KeyRows key, Veto veto) {
    Settlement settlement = new Settlement(null, veto);
    KeyRows current = LaterExports.withoutOutdated(key, settlement.others);
    settlement.take(current.newest());
    settlement.others.superseded(current.rows().size() - 1);
    return settlement;
  }

  /** Null if the key stays as it is. */
  @Nullable Winner winner() {
    return winner;
  }

  private void take(Row row) {
    KeyState present = winner == null ? stored : winner.state;
    switch (present == null ? new RowOutcome.Store(row.state()) : outcome(row.state(), present)) {
      case RowOutcome.Unchanged _ when winner == null -> others.unchanged();
      case RowOutcome.Unchanged _, RowOutcome.Superseded _ -> others.superseded(1);
      case RowOutcome.Unsettled(String reason) -> others.unsettled(row.place(), rival() + reason);
      case RowOutcome.Store(KeyState state) -> store(row, state, present);
    }
    ByteString location = row.state().record().getLocation();
    if (placedBy != null
        && winner != null
        && !location.isEmpty()
        && location.equals(winner.state.record().getLocation())) {
      placedBy = row.state();
    }
  }

  /** A location that only an older row gave is superseded like the rest of that row. */
  private RowOutcome outcome(KeyState row, KeyState present) {
    ByteString location = row.record().getLocation();
    if (placedBy == null
        || location.isEmpty()
        || location.equals(present.record().getLocation())
        || !RowOutcome.isOfSameObject(row, present)
        || RowOutcome.Age.of(row, placedBy) != RowOutcome.Age.NEWER
        || isInFuture(Instant.ofEpochMilli(row.record().getModifiedMs()))) {
      return judge(row, present);
    }
    KeyState moved = present.at(location);
    RowOutcome outcome = judge(row, moved);
    return outcome instanceof RowOutcome.Unchanged ? new RowOutcome.Store(moved) : outcome;
  }

  private String rival() {
    return winner == null
        ? ""
        : "it repeats the key of %s:%d; "
            .formatted(winner.row.place().file(), winner.row.place().line());
  }

  private void store(Row row, KeyState state, @Nullable KeyState present) {
    String objection = veto.of(row, stored != null);
    if (objection != null) {
      others.unsettled(row.place(), objection);
      return;
    }
    others.superseded(winner == null ? 0 : 1);
    winner = new Winner(row, state);
    if (present == null || !RowOutcome.isOfSameObject(row.state(), present)) {
      placedBy = row.state();
    }
  }

  static RowOutcome judge(KeyState row, KeyState present) {
    RowOutcome outcome = RowOutcome.of(row, present);
    KeyState rowArrived = row.onArrival();
    KeyState presentArrived = present.onArrival();
    Instant later =
        Instant.ofEpochMilli(
            Math.max(rowArrived.record().getModifiedMs(), presentArrived.record().getModifiedMs()));
    RowOutcome.Age age = RowOutcome.Age.of(rowArrived, presentArrived);
    boolean decidedByTime =
        (age == RowOutcome.Age.OLDER || age == RowOutcome.Age.NEWER)
            && !(outcome instanceof RowOutcome.Unchanged);
    return decidedByTime && isInFuture(later)
        ? new RowOutcome.Unsettled(
            "the time " + later + " is in the future, so it does not show which is newer")
        : outcome;
  }

  static boolean isInFuture(Instant time) {
    return time.isAfter(Instant.now().plus(CLOCK_MARGIN));
  }
}
