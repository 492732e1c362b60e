package quarry.meta.namespace.write;

/** What the leader has decided, beyond the applied state. Every decision starts from all of it. */
record DecidedState(
    Drafts drafts,
    PendingRows rows,
    LeaderSettings settings,
    LeaderSessions sessions,
    LeaderAnswers answers,
    BucketAccounts accounts,
    WithheldBlobs withheld,
    UncountedHolders uncounted) {}
