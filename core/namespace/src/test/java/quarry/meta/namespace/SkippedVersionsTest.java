package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.namespace.state.SkippedVersions;
import quarry.meta.namespace.state.SkippedVersions.Descent;

class SkippedVersionsTest {
  /** What an export says of itself, with the log that it really follows. */
  private record Copy(SkippedVersions gaps, long newestVersion, List<LoggedPayload> log) {}

  private final TestNode node = TestNode.with("k");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aCopyDescendsFromExactlyThoseOfItsOwnBranch(int seed) {
    Random random = new Random(seed);
    int start = node.log.size();
    List<Copy> copies = new ArrayList<>();
    for (int turn = 0; turn < 150; turn++) {
      node.wallMillis += 10;
      if (random.nextInt(5) == 0) {
        int kept = Math.max(start, node.log.size() - random.nextInt(2) * random.nextInt(8));
        node.log.subList(kept, node.log.size()).clear();
        node.crashAndLead(0);
      }
      copies.add(putAndCopy());
    }

    for (Copy earlier : copies) {
      for (Copy later : copies) {
        if (earlier.log.size() <= later.log.size()) {
          boolean isSame = later.log.subList(0, earlier.log.size()).equals(earlier.log);
          assertThat(later.gaps.descentFrom(earlier.gaps, earlier.newestVersion))
              .isEqualTo(isSame ? Descent.SAME_LOG : Descent.OTHER_BRANCH);
        }
      }
    }
  }

  @Test
  void aLeaderThatIsNoLongerListedProvesNothing() {
    Copy first = putAndCopy();
    for (int leader = 0; leader < 400; leader++) {
      node.wallMillis += 1000;
      node.flushAndRestart();
      putAndCopy();
    }

    assertThat(putAndCopy().gaps.descentFrom(first.gaps, first.newestVersion))
        .isEqualTo(Descent.FORGOTTEN);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unchecked-export-of-a-lost-branch.md",
      withExceptions = AssertionError.class)
  void aCopyWithoutGapsIsNotTakenForAnAncestor() {
    assertThat(putAndCopy().gaps.descentFrom(SkippedVersions.UNKNOWN, 0))
        .isNotEqualTo(Descent.SAME_LOG);
  }

  private Copy putAndCopy() {
    node.write(Requests.put("k", "e"));
    return new Copy(
        SkippedVersions.of(node.namespace.settings().get(SkippedVersions.SETTING)),
        node.stat("k").getVersion(),
        List.copyOf(node.log));
  }
}
