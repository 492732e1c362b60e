package peers.harness;

/**
 * One system under test: how to start it and how to talk to it. Calls may come from several
 * threads.
 */
public interface Peer {
  enum Mode {
    /**
     * Every read asks the system for its own freshness check. The system may batch these itself.
     */
    FRESH,
    /** Application code shares one check among all reads that arrived before the check began. */
    SHARED
  }

  /** Called at most once. The value is null for writes and for missing keys. */
  interface Reply {
    void done(boolean ok, byte[] value);
  }

  /** Starts the nodes and returns once there is a leader. */
  void start(Cluster cluster) throws Exception;

  /** How this system is read. */
  Mode mode();

  /** The leader's node number, or -1. */
  int leader() throws Exception;

  /** The current election term, or -1 if the adapter does not report it. */
  default long term() {
    return -1;
  }

  void put(byte[] key, byte[] value, Reply reply);

  default void create(byte[] key, byte[] value, Reply reply) {
    put(key, value, reply);
  }

  void get(int replica, Mode mode, byte[] key, Reply reply);
}
