package quarry.meta.client;

/**
 * A read's value.
 *
 * @param index the log index that it reflects
 */
public record Indexed<T>(long index, T value) {}
