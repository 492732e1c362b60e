package quarry.meta.ledgerview;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs a subclass's tests on each database, with a new rig for each. */
@ParameterizedClass
@EnumSource(Engine.class)
@SuppressWarnings("NullAway.Init") // JUnit sets the fields.
abstract class OnEachEngine {
  @Parameter Engine engine;
  @TempDir Path folder;
  Rig rig;
  FakeCluster cluster;

  @BeforeEach
  void openRig() throws SQLException {
    rig = new Rig(engine, folder);
    cluster = rig.cluster;
  }

  @AfterEach
  void closeRig() throws Exception {
    if (rig != null) {
      rig.close();
    }
  }
}
