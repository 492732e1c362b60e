package quarry.meta.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tries every schedule of a small cluster against the product's quorum and membership rules, and
 * shows that each of those rules is needed. {@link ModelBounds} explains the bounds.
 */
class QuorumModelTest {
  private static final String FORK = "a commit contradicts another";
  private static final String MIXED = "voters with different backups elect a leader";
  private static final String STRANDED = "a power cut would strand the cluster";

  private static final String REMOVAL = "voters=3 remove=1 harm=1 terms=3 log=5";
  private static final String MOVE = "voters=3 swap=2 terms=2 log=5 partial";
  private static final String READ = "voters=3 harm=2 read=1 terms=2 log=5";
  private static final String ODD_BACKUP =
      "voters=3 odd_backup trust=3 reboot=1 terms=2 log=3 late visible";
  private static final String TRUSTED_COPY =
      "voters=3 listener harm=1 trust=1 reboot=1 write=1 terms=2 log=3 visible";
  private static final String OLD_IMAGES =
      "voters=3 listener any_harm harm=3 write=1 terms=2 log=4 visible";
  private static final String WIPES = "voters=3 wipe=2 terms=3 log=5 visible";
  private static final String FIRST_IMAGES =
      "voters=3 first_images=1 reboot=1 terms=3 log=5 visible";
  private static final String WRONG_FOLDERS =
      "voters=3 wipe=2 return=2 write=1 terms=2 log=6 visible";
  private static final String TWO_TO_THREE = "voters=2 spares=1 add=1 harm=1 terms=2 log=8";
  private static final String HALF_REMOVES = "voters=2 remove=1 wipe=1 terms=3 log=6 visible";
  private static final String HALF_PROMOTES =
      "voters=2 spares=1 add=1 wipe=2 terms=2 log=7 visible";
  private static final String OPEN_REMOVAL = "voters=3 remove=1 wipe=2 terms=3 log=5 visible";
  private static final String RAISE = "voters=3 remove=1 harm=1 terms=3 log=6 level1 visible";
  private static final String RAISE_AFTER_ELECTION =
      "voters=3 remove=1 harm=1 terms=3 log=6 level1=2 visible";
  private static final String HALF_OF_FOUR = "voters=4 remove=1 wipe=2 terms=2 log=5 visible";
  private static final String ONE_TO_THREE =
      "voters=1 spares=2 add=2 grown=2 record=3 harm=1 terms=2 log=8";
  private static final String THREE_TO_FIVE =
      "voters=3 spares=2 add=2 grown=2 harm=2 terms=2 log=8 campaign=1";
  private static final String FOUNDER_RETURNS =
      "voters=1 spares=2 add=3 remove=1 handover=1 grown=3 record=3 harm=1 terms=3 log=17"
          + " campaign=1";
  private static final String MOVE_AND_REBOOT = "voters=3 swap=1 reboot=1 terms=3 log=6";
  private static final String HARM_IN_TURN = "voters=5 harm=3 terms=2 log=4";
  private static final String LATE_VOTES = "voters=5 harm=3 terms=2 log=3 campaign=2 late";

  @ParameterizedTest
  @ValueSource(
      strings = {
        REMOVAL,
        MOVE,
        READ,
        WIPES,
        TRUSTED_COPY,
        OLD_IMAGES,
        ODD_BACKUP,
        WIPES + " recreated",
        WIPES + " early",
        WIPES + " early level1",
        FIRST_IMAGES,
        FIRST_IMAGES + " level1",
        WRONG_FOLDERS,
        TWO_TO_THREE,
        TWO_TO_THREE + " unname=1",
        HALF_PROMOTES + " unname=1",
        ONE_TO_THREE,
        HALF_REMOVES,
        HALF_REMOVES + " level1",
        HALF_REMOVES + " level1 stale",
        RAISE,
        RAISE_AFTER_ELECTION,
        HALF_PROMOTES,
        OPEN_REMOVAL
      })
  void noScheduleBreaksAPromise(String bounds) {
    ModelSearch.Result result = ModelSearch.run(bounds, ModelRules.PRODUCT);
    System.out.printf("%,d states: %s%n", result.states(), bounds);

    assertThat(result.broken()).as(String.join("\n", result.schedule())).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "RELEASED, " + REMOVAL + " visible, " + FORK,
    "RELEASED, " + MOVE + " visible, " + FORK,
    "REMOVES_IN_ONE_STEP, " + REMOVAL + " visible, " + FORK,
    "A_LEADER_DROPS_ITSELF, " + REMOVAL + ", " + STRANDED,
    "ONLY_VOTERS_CAMPAIGN, " + REMOVAL + ", " + STRANDED,
    "NAMES_A_SUPERSEDED_START, " + MOVE + " visible, " + FORK,
    "KEEPS_AN_UNVERIFIED_START, " + MOVE + " visible, " + FORK,
    "EVERY_MEMBER_CONFIRMS_A_READ, " + READ + ", a check misses a commit",
    "IGNORES_LOST_DISKS, " + WIPES + ", " + FORK,
    "EXCUSES_EVERY_BLANK_LOG, " + WIPES + " early, " + FORK,
    "EXCUSES_EVERY_BLANK_LOG, " + WIPES + " early level1, " + FORK,
    "ELECTS_A_BLANK_LOG_BESIDE_A_LOST_ONE, " + FIRST_IMAGES + ", " + FORK,
    "ELECTS_A_BLANK_LOG_BESIDE_A_LOST_ONE, " + FIRST_IMAGES + " level1, " + FORK,
    "EXCUSES_A_NEW_FOLDER, " + WIPES + " recreated, " + FORK,
    "IGNORES_ORIGINS, " + ODD_BACKUP + ", " + MIXED,
    "TRUSTS_A_BLANK_LOG, " + ODD_BACKUP + ", " + MIXED,
    "ONLY_A_TRUSTED_CANDIDATE_ASKS_LISTENERS, " + TRUSTED_COPY + ", " + FORK,
    "A_ROLL_CALL_ASKS_NO_LISTENER, " + OLD_IMAGES + ", " + FORK,
    "KEEPS_NO_WATERMARK, " + WRONG_FOLDERS + ", " + FORK,
    "ANNOUNCES_NO_CHANGE, " + HALF_REMOVES + ", " + FORK,
    "ANNOUNCES_NO_CHANGE, " + HALF_PROMOTES + ", " + FORK,
    "RAISES_BESIDE_A_LOST_DISK, " + HALF_REMOVES + " level1 stale, " + FORK,
    "RAISES_AGAINST_ITS_OWN_CONFIGURATION, " + RAISE + ", " + FORK,
    "EXCUSES_ANY_SURVIVOR_OF_TWO, " + HALF_REMOVES + ", " + FORK,
    "TAKES_EVERY_CHANGE_FOR_COMMITTED, " + OPEN_REMOVAL + ", " + FORK,
    "ALWAYS_REFUSES_HALF_LOST, " + REMOVAL + ", " + STRANDED,
    "LEAVES_JOINING_MEMBERS_OFF_THE_ROLL, " + TWO_TO_THREE + " visible, " + FORK,
    "IGNORES_CONFIGURATIONS, " + ONE_TO_THREE + " visible, " + FORK,
    "OUTGROWS_ITS_WITNESSES, " + ONE_TO_THREE + " visible, " + FORK
  })
  void weakerRulesBreakOne(ModelRules rules, String bounds, String promise) {
    assertThat(ModelSearch.run(bounds, rules).broken()).isEqualTo(promise);
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(
      strings = {
        THREE_TO_FIVE,
        FOUNDER_RETURNS,
        "voters=2 spares=1 add=1 unname=1 harm=1 terms=3 log=9",
        "voters=2 spares=1 add=1 unname=1 swap=1 terms=2 log=9",
        MOVE_AND_REBOOT,
        HARM_IN_TURN,
        HALF_OF_FOUR,
        "voters=2 remove=1 wipe=2 write=1 reboot=1 terms=3 log=8 visible",
        HALF_OF_FOUR + " level1",
        HALF_OF_FOUR + " level1 stale",
        "voters=3 remove=1 harm=1 terms=3 log=5 level1 partial visible",
        OPEN_REMOVAL + " level1",
        "voters=3 remove=1 old_branch=1 harm=1 terms=3 log=5",
        "voters=3 write=1 old_branch=1 harm=1 terms=3 log=4",
        "voters=2 spares=1 add=1 old_branch=1 terms=3 log=8",
        "voters=1 spares=2 add=2 record=3 harm=1 terms=2 log=9",
        "voters=2 spares=1 add=1 remove=1 harm=1 power_cut=1 terms=3 log=8",
        "voters=3 harm=2 trust=1 power_cut=1 terms=3 log=5",
        "voters=3 remove=1 harm=1 terms=3 log=5 late",
        "voters=3 remove=1 harm=2 terms=2 log=5 partial late",
        "voters=3 remove=2 harm=1 power_cut=1 terms=3 log=9",
        "voters=3 spares=1 add=1 remove=1 harm=1 terms=2 log=8",
        "voters=4 remove=1 harm=1 power_cut=1 terms=2 log=7"
      })
  void noLongerScheduleBreaksAPromise(String bounds) {
    noScheduleBreaksAPromise(bounds);
  }

  @Tag("slow")
  @ParameterizedTest
  @CsvSource({
    "RELEASED, " + HARM_IN_TURN + " visible, " + FORK,
    "ACKS_FROM_ANY_RUN, " + HARM_IN_TURN + " visible, " + FORK,
    "VOTES_FROM_ANY_RUN, " + LATE_VOTES + ", a term is led twice",
    "MOST_OF_THE_ROLL_COMMITS, " + MOVE_AND_REBOOT + " visible, " + FORK,
    "ANNOUNCES_NO_CHANGE, " + HALF_OF_FOUR + ", " + FORK,
    "RAISES_BESIDE_A_LOST_DISK, " + HALF_OF_FOUR + " level1 stale, " + FORK,
    "ASKS_NO_RECORD_OF_A_NEWCOMER, " + FOUNDER_RETURNS + " visible, " + FORK,
    "TAKES_EVERY_VOTER_FOR_A_WITNESS, " + THREE_TO_FIVE + " visible, " + FORK
  })
  void weakerRulesBreakOneInALongerSchedule(ModelRules rules, String bounds, String promise) {
    weakerRulesBreakOne(rules, bounds, promise);
  }
}
