package quarry.meta.consensus.raft;

/**
 * A leader's answer to an operator's request. An accepted change has begun; its end shows in the
 * status. Every request may be repeated.
 */
public record Verdict(Outcome outcome, String message) {
  /** What became of the request. Only an accepted one has any effect. */
  public enum Outcome {
    ACCEPTED,
    NOT_LEADER,
    /** May succeed shortly. */
    BUSY,
    REFUSED
  }

  static Verdict accepted(String message) {
    return new Verdict(Outcome.ACCEPTED, message);
  }

  static Verdict busy(String message) {
    return new Verdict(Outcome.BUSY, message);
  }

  static Verdict refused(String message) {
    return new Verdict(Outcome.REFUSED, message);
  }
}
