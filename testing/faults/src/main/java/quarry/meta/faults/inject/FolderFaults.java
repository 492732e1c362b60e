package quarry.meta.faults.inject;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Voters that are started on some other folder than the one they last ran on. */
final class FolderFaults {
  private static final String LEFT_BEHIND = "left-behind";
  private static final String UNMOUNTED = "unmounted";

  private FolderFaults() {}

  /**
   * Moves a voter to another machine, which has no start mark. The cure starts it on the first one
   * again, where its old folder and mark still agree.
   */
  static Injury move(Episode episode) throws IOException {
    Rig rig = episode.rig;
    List<String> ids = episode.takeDisks(episode.someVoters().subList(0, 1));
    ProcessFaults.killAtOnce(rig, ids);
    for (String id : ids) {
      rig.disks.copy(id, LEFT_BEHIND);
      rig.disks.leaveMark(rig.clusterId, id);
    }
    ProcessFaults.restart(rig, ids);
    return Injury.survivable(
        ids,
        () -> {
          ProcessFaults.killAtOnce(rig, ids);
          for (String id : ids) {
            rig.disks.restore(id, LEFT_BEHIND);
            rig.disks.returnToMark(rig.clusterId, id);
          }
          ProcessFaults.restart(rig, ids);
        });
  }

  /**
   * Starts a majority on mistyped paths or unmounted volumes. It can commit nothing there, so the
   * cluster must go on from the real folders.
   */
  static Injury mistake(Episode episode) throws IOException {
    Rig rig = episode.rig;
    int majority = rig.voters.size() / 2 + 1;
    List<String> ids = episode.take(episode.shuffled(rig.voters).subList(0, majority));
    List<String> mistyped = new ArrayList<>();
    ProcessFaults.killAtOnce(rig, ids);
    for (String id : ids) {
      if (episode.random.nextBoolean()) {
        mistyped.add(id);
        rig.disks.mistype(id, true);
      } else {
        rig.disks.copy(id, UNMOUNTED);
        rig.disks.empty(id);
      }
    }
    ProcessFaults.restart(rig, ids);
    return Injury.outage(
        ids,
        () -> {
          ProcessFaults.killAtOnce(rig, ids);
          for (String id : ids) {
            if (mistyped.contains(id)) {
              rig.disks.mistype(id, false);
            } else {
              rig.disks.restore(id, UNMOUNTED);
            }
          }
          ProcessFaults.restart(rig, ids);
        });
  }
}
