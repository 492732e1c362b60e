package quarry.meta.gateway;

import java.util.Locale;

/** Counts what becomes of the reads that the proxy sends. Thread-safe, and never blocks. */
public interface ProxyCounter {
  /** That the node answered, or why it did not. */
  enum Outcome {
    ANSWERED,
    /** The node lags or is overloaded. */
    UNAVAILABLE,
    /** The bucket is not marked complete. */
    INCOMPLETE,
    /** An object's headers are not known to be whole, or depend on the caller. */
    HEADERS,
    /** The listing names owners, and the bucket is unproved or states none. */
    OWNER,
    /** The node does not know the key, or the key has no right to the bucket here. */
    KEY,
    /** The request asks for something that only the store knows. */
    REQUEST;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The bucket is the caller's text, and may not be a bucket's name. */
  void countRead(String bucket, Outcome outcome);

  /** Counts a read that was to be forwarded, and whether the store's reply came. */
  default void countForwarded(boolean hasReply) {}
}
