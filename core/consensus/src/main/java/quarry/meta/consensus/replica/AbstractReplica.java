package quarry.meta.consensus.replica;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.consensus.DiskNeed;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaStatus;
import quarry.meta.consensus.ServiceTimes;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.consensus.wire.RangeInfo;

/** What a voter and a listener both hand straight to their parts. */
abstract class AbstractReplica implements Replica {
  abstract ReplicaParts parts();

  @Override
  public void onArriving(Peer from, long bytes) {
    parts().tree().onArriving(from, bytes);
  }

  @Override
  public void requestCheck() {
    parts().checks().request();
  }

  @Override
  public void onLoad(double load) {
    parts().tree().onLoad(load);
  }

  @Override
  public void onServiceTimes(ServiceTimes times) {
    parts().catchUp().source().onServiceTimes(times);
  }

  @Override
  public void onSpace(DiskAllowance space) {
    parts().onSpace(space);
  }

  @Override
  public void takeBackCheckpoints(Set<String> storeFiles, long leastBytes, DiskNeed need) {
    parts().catchUp().source().takeBack(storeFiles, leastBytes, need);
  }

  @Override
  public void onRanges(RangeInfo ranges) {
    parts().onRanges(ranges);
  }

  @Override
  public void leave() {
    parts().leave();
  }

  @Override
  public boolean isLeaving() {
    return parts().isLeaving();
  }

  @Override
  public ReadGate gate() {
    return parts().checks().gate();
  }

  @Override
  public int formatLevel() {
    return parts().formatLevel();
  }

  @Override
  public int votersAdded() {
    return parts().growth().votersAdded();
  }

  @Override
  public int appliedVotersAdded() {
    return parts().appliedVotersAdded();
  }

  @Override
  public long historyId() {
    return parts().fence().historyId();
  }

  @Override
  public boolean holdsOtherHistory() {
    boolean fencedOut = parts().fence().isFencedOut() || parts().growth().isFencedOut();
    return parts().checks().isDiverged() || (fencedOut && !gate().isServing());
  }

  @Override
  public ReplicaStatus status() {
    return parts().status();
  }

  @Override
  public @Nullable Peer leader() {
    return parts().voters().leader();
  }

  @Override
  public List<NodeInfo> directory() {
    return parts().tree().directory();
  }
}
