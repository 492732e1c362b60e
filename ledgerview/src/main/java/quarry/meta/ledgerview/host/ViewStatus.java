package quarry.meta.ledgerview.host;

import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ScanProgress;
import quarry.meta.ledgerview.mirror.ViewState;

/**
 * What {@code status} and the metrics say of a view.
 *
 * @param state following, stalled or, before the first build ends, unbuilt
 * @param lagEntries behind the newest index that the mirror has heard of
 * @param lagMs the age of what the view shows; 0 while it is known to be up to date
 * @param build null unless one is under way
 */
public record ViewStatus(
    String view, String state, long index, long lagEntries, long lagMs, @Nullable Build build) {

  /** A mirror commits every second even while idle, so this much silence means trouble. */
  private static final long STALLED_AFTER_MS = 3000;

  /** The total is the cluster's estimate. Both are 0 once the scan is over. */
  public record Build(long objects, long expectedObjects) {}

  public static ViewStatus of(String view, ViewState state, long nowMs) {
    Build build = state.building() == null ? null : build(state.building());
    Generation published = state.published();
    if (published == null) {
      return new ViewStatus(view, "unbuilt", 0, 0, 0, build);
    }
    Generation.Freshness freshness = published.freshness();
    boolean stalled = nowMs - freshness.committedAtMs() > STALLED_AFTER_MS;
    long lagEntries = freshness.sourceIndex() - published.index();
    long lagMs = stalled || lagEntries > 0 ? Math.max(0, nowMs - freshness.currentAtMs()) : 0;
    return new ViewStatus(
        view, stalled ? "stalled" : "following", published.index(), lagEntries, lagMs, build);
  }

  private static Build build(Generation building) {
    ScanProgress scan = building.scan();
    return scan == null ? new Build(0, 0) : new Build(scan.objects(), scan.expectedObjects());
  }

  public String describeBuild() {
    if (build == null) {
      return "-";
    }
    return "%,d of about %,d objects".formatted(build.objects, build.expectedObjects);
  }
}
