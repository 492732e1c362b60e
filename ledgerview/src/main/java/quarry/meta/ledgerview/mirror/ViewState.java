package quarry.meta.ledgerview.mirror;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a store holds of one view.
 *
 * @param published null until the first build ends
 * @param building null unless a build is under way
 * @param hasRetired whether rows of a replaced generation are still to be deleted
 * @param damaged whether the published rows have been found wrong
 * @param unchecked the numbers of the generations that an earlier release left without a checksum
 * @param problem what has kept a mirror from advancing the view since its last commit
 * @param readAtMs by the store's clock, which the times in each generation keep too
 */
public record ViewState(
    @Nullable Generation published,
    @Nullable Generation building,
    boolean hasRetired,
    boolean damaged,
    Set<Long> unchecked,
    @Nullable String problem,
    long readAtMs) {

  /** A mirror commits every second even while idle, so this much silence means that none is. */
  public static final long IDLE_AFTER_MS = 3000;

  public static final ViewState EMPTY = new ViewState(null, null, false, false, Set.of(), null, 0);

  /** The generation that the view has, or is about to have. */
  public @Nullable Generation newest() {
    return building != null ? building : published;
  }

  /** A mirror that goes on from here needs the entries after this index. 0 if it cannot tell. */
  public long neededAfterIndex() {
    Generation newest = newest();
    return newest == null ? 0 : newest.index();
  }

  /** The generation, or null if its rows may be wrong and so must not be moved on. */
  @Nullable Generation ifSound(@Nullable Generation generation) {
    boolean unsound =
        generation != null
            && (unchecked.contains(generation.number()) || (damaged && generation.published()));
    return unsound ? null : generation;
  }

  /**
   * The lowest index at which a build may be published. The damage may be to the index itself, so
   * it then counts only as far as the source was known to have got.
   */
  long floorIndex() {
    if (published == null || (!damaged && ifSound(published) == null)) {
      return 0;
    }
    return damaged
        ? Math.min(published.index(), published.freshness().sourceIndex())
        : published.index();
  }

  /** Whether a mirror is at work on a build whose scan is done. */
  boolean isHandingOver() {
    return building != null
        && building.scan() == null
        && Math.abs(readAtMs - building.freshness().committedAtMs()) <= IDLE_AFTER_MS;
  }

  /** Whether no mirror is at work on the view. */
  public boolean isIdle() {
    return Math.abs(readAtMs - committedAtMs()) > IDLE_AFTER_MS;
  }

  /** When a mirror last committed to either generation. */
  long committedAtMs() {
    return Math.max(
        published == null ? 0 : published.freshness().committedAtMs(),
        building == null ? 0 : building.freshness().committedAtMs());
  }

  /** The state after a commit that leaves a generation at {@code next}. */
  public ViewState after(Generation next) {
    if (!next.published()) {
      return new ViewState(published, next, hasRetired, damaged, unchecked, problem, readAtMs);
    }
    return building != null && building.number() == next.number()
        ? new ViewState(next, null, true, false, Set.of(), null, readAtMs)
        : new ViewState(next, building, hasRetired, damaged, unchecked, problem, readAtMs);
  }
}
