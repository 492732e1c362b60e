package quarry.meta.transfer;

/** Why one row cannot be imported. The rows behind it still can. */
final class BadRow extends Exception {
  private static final long serialVersionUID = 1;

  private final String reason;

  BadRow(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
