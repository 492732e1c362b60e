package quarry.meta.namespace;

import java.util.function.LongSupplier;
import quarry.meta.namespace.read.Pins;
import quarry.meta.protocol.Limits;

/**
 * What a {@link Namespace} needs from its host.
 *
 * @param clusterId binds continuation tokens to this cluster
 * @param cacheBytes heap for cached rows, claimed as the namespace grows; a listener needs none
 * @param nanoClock monotonic; times the leases of pins
 * @param random names pins and write sessions, and places the versions after a restore, so it must
 *     differ between nodes and between restarts
 * @param maxReplyBytes past which a read is refused. Building a reply takes twice its size
 * @param maxPins how many pins it holds at once
 * @param firstVersion how many versions this process skips when it first leads. It must differ
 *     between starts, since callers may hold versions of an earlier cluster, or of lost writes
 */
public record NamespaceOptions(
    String clusterId,
    long cacheBytes,
    LongSupplier nanoClock,
    LongSupplier random,
    long maxReplyBytes,
    int maxPins,
    long firstVersion) {
  /** For a heap that has room for any reply, a voter's number of pins, and versions from 1. */
  public NamespaceOptions(
      String clusterId, long cacheBytes, LongSupplier nanoClock, LongSupplier random) {
    this(clusterId, cacheBytes, nanoClock, random, Limits.FRAME_BYTES, Pins.MAX_PINS, 0);
  }
}
