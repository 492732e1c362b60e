package quarry.meta.consensus.raft;

/** A leader's answer to an operator's request. Every request may be repeated. */
public record Verdict(Outcome outcome, String message) {
  /** What became of the request. Only an accepted or a pending one has any effect. */
  public enum Outcome {
    /**
     * A change of membership is committed. Any other has begun, and its end shows in the status.
     */
    ACCEPTED,
    /** Logged, but it may yet be lost. Ask again to learn when it is committed. */
    PENDING,
    NOT_LEADER,
    /** May succeed shortly. */
    BUSY,
    REFUSED,
    /** Refused at the cluster's format level. */
    UPGRADE_REQUIRED
  }

  static Verdict accepted(String message) {
    return new Verdict(Outcome.ACCEPTED, message);
  }

  static Verdict pending(String message) {
    return new Verdict(Outcome.PENDING, message);
  }

  static Verdict busy(String message) {
    return new Verdict(Outcome.BUSY, message);
  }

  static Verdict refused(String message) {
    return new Verdict(Outcome.REFUSED, message);
  }
}
