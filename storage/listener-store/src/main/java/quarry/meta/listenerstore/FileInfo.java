package quarry.meta.listenerstore;

import quarry.meta.listenerstore.run.RunSummary;

/**
 * One file of a store.
 *
 * @param checksum of the whole file as it was written: its CRC-32C above its CRC-32
 */
public record FileInfo(String name, long size, long checksum) {
  static FileInfo of(RunSummary run) {
    return new FileInfo(run.name(), run.bytes(), run.checksum());
  }
}
