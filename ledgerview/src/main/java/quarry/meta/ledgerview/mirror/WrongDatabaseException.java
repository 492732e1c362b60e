package quarry.meta.ledgerview.mirror;

/** The database is not one that this mirror may use. Trying again will not help. */
public final class WrongDatabaseException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public WrongDatabaseException(String message) {
    super(message);
  }

  /** Throws unless the two clusters are the same. The message begins with {@code place}. */
  public static void checkCluster(String place, String mirrored, String offered) {
    if (!mirrored.equals(offered)) {
      throw new WrongDatabaseException(
          "%s: the database mirrors cluster %s, not %s; use another database or other seeds"
              .formatted(place, mirrored, offered));
    }
  }
}
