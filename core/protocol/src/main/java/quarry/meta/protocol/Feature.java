package quarry.meta.protocol;

/**
 * Everything that an older release would misread, with the {@linkplain FormatLevel format level}
 * that turns it on. Code asks for a feature, and never compares a level with the newest, which
 * moves with each release.
 *
 * <p>Ask with the applied level before logging an entry or changing replicated state. Ask with the
 * node's required level before writing a local file or sending a peer message. The fields of
 * requests need no line here: {@link FourthLevelFields} gates them.
 */
public enum Feature {
  /** The leader requires birth tokens, and the object model of a write that drops a blob. */
  BLOB_GUARD(FormatLevel.FOURTH),

  /** The leader checks the birth token with which an idempotency key may begin. */
  DATED_KEYS(FormatLevel.FOURTH),

  /** The log has the digest of each replaced record whose inline body it leaves out. */
  OLD_DIGESTS(FormatLevel.FOURTH),

  /** The leader marks a bucket that exists as complete only with a proof. */
  PROVED_MARKS(FormatLevel.FOURTH),

  /** A listener's store, and so a checkpoint that it sends, may have more than three levels. */
  DEEP_LISTENER_STORE(FormatLevel.FOURTH),
  ;

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  /** Whether a cluster or a folder at this level may use the feature. */
  public boolean isOnAt(int formatLevel) {
    return formatLevel >= level;
  }
}
