package quarry.meta.requests.connection;

/**
 * Tells a connection which writes the leader would refuse, so that it need not parse them. A write
 * that passes is judged again once its caller is certain. Safe on any thread.
 */
public interface WriteDoor {
  /** For a connection that leaves every refusal to its handler. */
  WriteDoor OPEN =
      new WriteDoor() {
        @Override
        public boolean isCrowded() {
          return false;
        }

        @Override
        public boolean admits(String keyId, long session, boolean isBulk) {
          return true;
        }
      };

  /** Whether it is worth asking {@link #admits}. This costs one read of memory. */
  boolean isCrowded();

  /**
   * Whether a write would be admitted now. If not, the caller must refuse it.
   *
   * @param keyId its first caller's, or empty where there are no credentials
   */
  boolean admits(String keyId, long session, boolean isBulk);
}
