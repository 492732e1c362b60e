package quarry.meta.client;

import java.time.Instant;

/**
 * A write is on a majority of the voters' disks.
 *
 * @param index the log index at which it took effect
 * @param version of the records written, if any
 * @param modified the time that the service gave them
 */
public record Receipt(long index, long version, Instant modified) {}
