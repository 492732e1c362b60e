package quarry.meta.ledgerview.sql.views;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.RowCursor;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.view.Table;

/**
 * Reads a generation against its checksum before this process moves it on from anywhere but where
 * it left it. Whatever else moved it may have been a restore, even if the index rose: the dump can
 * be newer than this process's last commit. For one thread.
 */
public final class TakeoverCheck {
  /**
   * Tells a generation that this process left from one that a restore is putting back at the same
   * index. A restore writes the catalog's row anew, which PostgreSQL shows. SQLite does not, but
   * its dumps bring the last key last.
   */
  public record Stamp(String catalogVersion, List<Object> lastKey) {}

  private record Sound(Generation generation, Stamp stamp) {}

  private record Renewal(Generation checked, Checksum ofRows) {}

  private final Table table;
  private final Dialect home;

  /** By number: where each generation was last checked, or was moved to from a checked state. */
  private final Map<Long, Sound> sound = new HashMap<>();

  /** By number, for those that were sound but had an outdated checksum. */
  private final Map<Long, Renewal> renewals = new HashMap<>();

  /** Where a commit whose outcome is unknown may have left a generation. */
  private @Nullable Sound attempted;

  public TakeoverCheck(Table table, Dialect home) {
    this.table = table;
    this.home = home;
  }

  /**
   * What is wrong with the generation's rows, or null. May block for as long as they take to read.
   */
  public @Nullable String damage(Generation generation) {
    if (!stampsOf(generation).isEmpty()) {
      return null;
    }
    List<String> damage = new ArrayList<>();
    Checksum renewed = null;
    Stamp stamp;
    try (DatabaseLink link = home.connectReader()) {
      link.begin();
      Sql sql = new Sql(link.jdbc(), home);
      List<StoredGeneration> all = new Catalog(sql, table.name()).generations(true);
      if (!generation.published() && all.stream().anyMatch(StoredGeneration::damaged)) {
        // Rows that are built in a corrupt file would go wrong again.
        home.requireSoundFile(sql.connection());
      }
      for (StoredGeneration stored : all) {
        if (!stored.retired() && stored.generation().number() == generation.number()) {
          String query = RowTable.selectGeneration(table, generation.number());
          CheckedRows rows = CheckedRows.read(sql, query, table, stored, damage::add);
          drain(rows);
          if (stored.checksum() != null && Checksum.isOutdated(stored.checksum())) {
            renewed = rows.checksum();
          }
        }
      }
      stamp =
          new Stamp(
              new Catalog(sql, table.name()).versionOf(generation.number(), false),
              new RowTable(table, home).lastKey(sql, generation.number()));
    } catch (SQLException e) {
      throw new DatabaseException(home, e);
    }
    if (renewed != null && renewed.hasHighBits()) {
      damage.add(table.name() + " has an amount that an earlier release's checksum cannot prove");
    }
    if (damage.isEmpty()) {
      if (renewed != null) {
        renewals.put(generation.number(), new Renewal(generation, renewed));
      }
      movingTo(generation, stamp);
      moved();
    }
    return damage.isEmpty() ? null : damage.getFirst();
  }

  /**
   * The published generation, if it is damaged and a build is about to write beside it for the
   * first time. Where a page is lost, an update of the old rows could reach the new ones.
   */
  public @Nullable Generation damagedBeside(Generation build) {
    if (build.published() || sound.containsKey(build.number())) {
      return null;
    }
    List<String> damage = new ArrayList<>();
    try (DatabaseLink link = home.connectReader()) {
      link.begin();
      Sql sql = new Sql(link.jdbc(), home);
      for (StoredGeneration stored : new Catalog(sql, table.name()).generations(true)) {
        Generation old = stored.generation();
        if (old.published()
            && !stored.damaged()
            && stored.checksum() != null
            && old.definition().equals(build.definition())) {
          String query = RowTable.selectGeneration(table, old.number());
          drain(CheckedRows.read(sql, query, table, stored, damage::add));
          return damage.isEmpty() ? null : old;
        }
      }
      return null;
    } catch (SQLException e) {
      throw new DatabaseException(home, e);
    }
  }

  /** The checksum that may replace an outdated one, if the generation was found sound just here. */
  public @Nullable Checksum renewalAt(Generation generation) {
    Renewal renewal = renewals.get(generation.number());
    return renewal != null && generation.standsWith(renewal.checked) ? renewal.ofRows : null;
  }

  /** A commit must find one of these, or else something else has written the generation. */
  public List<Stamp> stampsOf(Generation generation) {
    return Stream.concat(
            Stream.ofNullable(sound.get(generation.number())), Stream.ofNullable(attempted))
        .filter(known -> generation.standsWith(known.generation))
        .map(Sound::stamp)
        .toList();
  }

  /** Has the generation read again. */
  public void distrust(Generation generation) {
    sound.remove(generation.number());
    attempted = null;
  }

  public void movingTo(Generation next, Stamp stamp) {
    attempted = new Sound(next, stamp);
  }

  /** The last {@link #movingTo} has been committed. */
  public void moved() {
    Sound reached = Objects.requireNonNull(attempted);
    Generation generation = reached.generation;
    sound.put(generation.number(), reached);
    attempted = null;
    if (generation.published()) {
      sound.keySet().removeIf(number -> number < generation.number());
    }
  }

  private static void drain(RowCursor rows) {
    while (rows.next() != null) {
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("stopped while the rows were checked");
      }
    }
  }
}
