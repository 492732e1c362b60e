package quarry.meta.consensus;

/** Time for timers and staleness. Default reads do not depend on it. Safe on any thread. */
public interface Clock {
  /** Monotonic, with an arbitrary origin. It may stand still while the machine is suspended. */
  long nanos();

  /** Wall time. It may step either way. */
  long wallMillis();
}
