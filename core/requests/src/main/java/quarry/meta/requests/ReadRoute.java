package quarry.meta.requests;

/** What lies below the gate: answers one loop's reads from the replica's store. */
public interface ReadRoute {
  /**
   * Answers, now or later, from the read's pin or else from a state no older than the one that is
   * applied at this call. Called on the loop, and must not wait for the disk.
   */
  void answer(Read read);
}
