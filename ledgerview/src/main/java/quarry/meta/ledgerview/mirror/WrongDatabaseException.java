package quarry.meta.ledgerview.mirror;

import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ErrorCode;

/** The database is not one that this mirror may use. Trying again will not help. */
public final class WrongDatabaseException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private static final String ADVICE =
      "Use another database or other seeds, or after a restore run `ledgerview adopt`";

  public WrongDatabaseException(String message) {
    super(message);
  }

  /** Throws if a read failed because a view was made from another history than the cluster's. */
  public static void checkHistory(String view, QuarryException failure) {
    if (failure.code() == ErrorCode.WRONG_CLUSTER || failure.code() == ErrorCode.CURSOR_AHEAD) {
      throw new WrongDatabaseException(
          "%s was made from another history of the cluster (%s). %s"
              .formatted(view, failure.getMessage(), ADVICE));
    }
  }

  /** Throws unless the two clusters are the same. The message begins with {@code place}. */
  public static void checkCluster(String place, String mirrored, String offered) {
    if (!mirrored.equals(offered)) {
      throw new WrongDatabaseException(
          "%s: the database mirrors cluster %s, not %s. %s"
              .formatted(place, mirrored, offered, ADVICE));
    }
  }
}
