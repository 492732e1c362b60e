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
  /** Stores keep every era of the log, and the token of a cursor names its era. */
  EVERY_ERA(FormatLevel.THIRD),

  /** The rows and settings that tell an import which keys were deleted. */
  DELETE_TRACKING(FormatLevel.THIRD),
  /**
   * Outages among the {@link ClockHistory#restarts}. A leader of 0.3.0 records no jump, so an
   * outage could be taken for the cause of one that it let pass.
   */
  CLOCK_RESTARTS(FormatLevel.THIRD),
  /** The logged answers to writes that have idempotency keys. */
  REMEMBERED_ANSWERS(FormatLevel.THIRD),

  /** A busy listener asks its parent to send entries only with the answers to its checks. */
  TICKED_FEED(FormatLevel.THIRD),

  /** Checkpoints of a listener's runs as it stores them, with their rows in groups. */
  GROUPED_RUNS(FormatLevel.THIRD),

  /** The logged map of key ranges, and what listeners report of them in the directory. */
  KEY_RANGES(FormatLevel.THIRD),

  /** The directory names each node's zone. */
  ZONES(FormatLevel.THIRD),
  /** The rows with each bucket's id and totals. */
  BUCKET_USAGE(FormatLevel.THIRD),
  /** The rows of multipart uploads, which a leader must look for. */
  UPLOADS(FormatLevel.THIRD),

  /** The leader requires birth tokens, and the object model of a write that drops a blob. */
  BLOB_GUARD(FormatLevel.FOURTH),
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
