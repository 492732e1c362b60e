package quarry.meta.consensus.raft;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import quarry.meta.consensus.raft.ModelState.Event;

/**
 * How far a search goes, written like {@code voters=3 terms=3 log=5 harm=1 late}. Any {@link Event}
 * may be given in lower case. One that is not never happens, except that campaigns are unlimited.
 *
 * @param spares nodes that may be added
 * @param grown how many promotions commit before the first fault or campaign
 * @param late votes come one by one, and answers are counted at any later time, which covers delays
 *     and pauses
 * @param partial appends stop anywhere, and acknowledgements are lost
 * @param oldTerms with {@code level1}: so many terms are an old release's, at format level 1. It
 *     removes a voter in one step or two. The leader of any later term raises the level
 * @param stale configurations keep listing the founders; otherwise they are always current
 * @param early a wipe puts back an image of the disk from before the first election
 * @param recreated a wipe leaves a newly created or restored folder, and no watermark
 * @param oddBackup with {@code odd_backup}: a new cluster, whose node 0 has another origin
 * @param listener a listener that every voter hears has each commit, and any disk may be trusted
 * @param anyHarm with {@code any_harm}: the assumptions about disks are lifted
 * @param checksInvariants false with {@code visible}, which looks only for what a client could see
 */
record ModelBounds(
    int voters,
    int spares,
    int grown,
    int terms,
    int log,
    boolean late,
    boolean partial,
    int oldTerms,
    boolean stale,
    boolean early,
    boolean recreated,
    boolean oddBackup,
    boolean listener,
    boolean anyHarm,
    boolean checksInvariants,
    Map<Event, Integer> events) {
  private static final Set<String> SETTINGS =
      Set.of(
          "voters",
          "spares",
          "grown",
          "terms",
          "log",
          "late",
          "partial",
          "level1",
          "stale",
          "early",
          "recreated",
          "odd_backup",
          "listener",
          "any_harm",
          "visible");

  static ModelBounds parse(String text) {
    Map<String, Integer> settings = new HashMap<>();
    Map<Event, Integer> events = new HashMap<>();
    for (String[] pair : Stream.of(text.split(" ", -1)).map(w -> w.split("=", -1)).toList()) {
      int value = pair.length == 1 ? 1 : Integer.parseInt(pair[1]);
      if (SETTINGS.contains(pair[0])) {
        settings.put(pair[0], value);
      } else {
        events.put(Event.valueOf(pair[0].toUpperCase(Locale.ROOT)), value);
      }
    }
    return new ModelBounds(
        settings.getOrDefault("voters", 0),
        settings.getOrDefault("spares", 0),
        settings.getOrDefault("grown", 0),
        settings.getOrDefault("terms", 0),
        settings.getOrDefault("log", 0),
        settings.containsKey("late"),
        settings.containsKey("partial"),
        settings.getOrDefault("level1", 0),
        settings.containsKey("stale"),
        settings.containsKey("early"),
        settings.containsKey("recreated"),
        settings.containsKey("odd_backup"),
        settings.containsKey("listener"),
        settings.containsKey("any_harm"),
        !settings.containsKey("visible"),
        events);
  }

  boolean firstLevel() {
    return oldTerms > 0;
  }

  /** The log whose voters the configurations list. */
  ModelLog configured(ModelState state) {
    return stale ? state.committed.upTo(0) : state.committed;
  }

  boolean has(Event event) {
    return events.containsKey(event);
  }

  boolean isCalm(ModelState state) {
    return state.committed.membership.getVotersAdded() < grown;
  }

  boolean limitsCampaigns() {
    return has(Event.CAMPAIGN);
  }
}
