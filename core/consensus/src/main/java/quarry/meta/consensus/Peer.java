package quarry.meta.consensus;

/**
 * Another node.
 *
 * @param id its name; empty for a seed that is known only by address
 * @param address where it accepts connections, as {@code host:port}
 */
public record Peer(String id, String address) {}
