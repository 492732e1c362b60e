package quarry.meta.bench.check;

/** An answer that the service must never give. */
public final class WrongAnswer extends RuntimeException {
  private static final long serialVersionUID = 1;

  public WrongAnswer(String what) {
    super(what, null, false, false);
  }
}
