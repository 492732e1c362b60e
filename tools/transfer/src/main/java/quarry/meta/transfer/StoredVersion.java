package quarry.meta.transfer;

/**
 * A version or delete marker that a key has.
 *
 * @param present its state has no id, so that it compares with rows as a plain record does
 * @param rank orders the key's versions
 * @param version of its record's last write
 */
record StoredVersion(Present present, long rank, boolean isNull, long version) {
  KeyState state() {
    return present.state();
  }
}
