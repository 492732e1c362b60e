package quarry.meta.ledgerview;

import org.junit.jupiter.api.BeforeEach;

/** The same stories, if the returning node runs 0.5.0. */
class DetachedLogOfOldNodeTest extends DetachedLogTest {
  @BeforeEach
  void useOldNode() {
    cluster.isDetachedOnOldNode = true;
  }
}
