package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;

/** A mirror whose seeds name no history keeps to that of its database. */
@Timeout(120)
class MirroredHistoryTest extends OnEachEngine {
  @Test
  void aDatabaseNamesTheHistoryThatItHasMirroredOrAdopted() throws Exception {
    assertThat(DatabaseSnapshot.historyIdOf(rig.dialect())).isZero();
    cluster.historyId = 7;
    rig.startBuilt();
    rig.stopConcurrentReader();
    try (Database database = new Database(rig.dialect())) {
      assertThat(DatabaseSnapshot.historyIdOf(rig.dialect())).isEqualTo(7);
      database.adopt("cluster-b", 8, Long.MAX_VALUE);
      assertThat(DatabaseSnapshot.historyIdOf(rig.dialect())).isEqualTo(8);
    }
  }
}
