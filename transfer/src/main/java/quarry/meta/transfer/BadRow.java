package quarry.meta.transfer;

/** Why one row cannot be imported. The rows behind it still can. */
final class BadRow extends Exception {
  private static final long serialVersionUID = 1;

  BadRow(String cause) {
    super(cause, null, false, false);
  }
}
