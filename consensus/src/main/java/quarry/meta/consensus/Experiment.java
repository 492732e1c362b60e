package quarry.meta.consensus;

import java.util.List;

/** Selects designs to compare with the chosen one, by the system property {@code experiment}. */
public final class Experiment {
  private static final List<String> CHOSEN =
      List.of(System.getProperty("experiment", "").split(",", -1));

  public static final boolean CHECK_PER_READ = CHOSEN.contains("check-per-read");
  public static final boolean LEADER_GATHERS = CHOSEN.contains("leader-gathers");
  public static final boolean FOLLOWER_GATHERS = CHOSEN.contains("follower-gathers");
  public static final boolean COMMITTED_ONLY = CHOSEN.contains("committed-only");
  public static final boolean LEADER_FEEDS_ALL = CHOSEN.contains("leader-feeds-all");

  private Experiment() {}
}
