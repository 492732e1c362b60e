package quarry.meta.client;

import java.time.Instant;

/**
 * A write is on a majority of the voters' disks.
 *
 * @param index the log index at which it took effect
 * @param version of the records written, if any
 * @param modified their time. If they differ, the one that the service gave, or else the latest
 */
public record Receipt(long index, long version, Instant modified) {}
