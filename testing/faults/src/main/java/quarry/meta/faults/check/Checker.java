package quarry.meta.faults.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.Event;

/** Judges one promise. It is shown every event in order, and then asked for its verdict. */
abstract class Checker {
  /** The first few say what went wrong; the rest usually follow from them. */
  private static final int MAX_EXAMPLES = 5;

  final Facts facts;
  private final String name;
  private final List<String> examples = new ArrayList<>();
  private long checks;
  private long violations;

  Checker(String name, Facts facts) {
    this.name = name;
    this.facts = facts;
  }

  /** Whether the history is of a kind that it can judge. */
  boolean applies() {
    return true;
  }

  abstract void see(Event event);

  /** Checks what needs the whole history. */
  void finish() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  final void require(boolean holds, String problem, @Nullable Object... details) {
    checks++;
    if (!holds && violations++ < MAX_EXAMPLES) {
      examples.add(problem.formatted(details));
    }
  }

  final void violated(String problem) {
    require(false, "%s", problem);
  }

  final Report.Verdict verdict() {
    finish();
    return new Report.Verdict(name, checks, violations, List.copyOf(examples));
  }
}
