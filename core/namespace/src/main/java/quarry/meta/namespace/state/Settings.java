package quarry.meta.namespace.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.ByteReader;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.RestoreTime;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.TimeReset;

/**
 * Small named values that the whole cluster shares. They change by log entries, from format level
 * 2, and every replica stores them with its rows. Each user keeps to a prefix of its own, such as
 * {@code storage-class/}. Immutable.
 */
public final class Settings {
  /** Every replica holds them in its heap, and one entry may carry them all. */
  public static final int MAX_BYTES = 4 << 20;

  /** Followed by a key id, it names a credential that is revoked. */
  public static final String REVOKED = "credentials/revoked/";

  /** Followed by a root secret's fingerprint, it holds when that ends, in decimal. */
  public static final String SECRET = "credentials/secret/";

  /** The end of a root secret that no clock can bring back. */
  public static final String RETIRED = "0";

  /** The classes, and how far the survey of them has got. */
  private static final String CLASSES = "storage-class";

  private final SortedMap<String, ByteString> values;

  private Settings(SortedMap<String, ByteString> values) {
    this.values = Collections.unmodifiableSortedMap(values);
  }

  public static Settings none() {
    return new Settings(new TreeMap<>());
  }

  public @Nullable ByteString get(String name) {
    return values.get(name);
  }

  /** Returns those whose names begin with the prefix, by the rest of their names. */
  public SortedMap<String, ByteString> under(String prefix) {
    SortedMap<String, ByteString> found = new TreeMap<>();
    for (var entry : values.tailMap(prefix).entrySet()) {
      if (!entry.getKey().startsWith(prefix)) {
        break;
      }
      found.put(entry.getKey().substring(prefix.length()), entry.getValue());
    }
    return found;
  }

  /**
   * Returns those that a backup carries into a new cluster. The others describe this cluster alone,
   * as its credentials do.
   */
  public SortedMap<String, ByteString> ofData() {
    SortedMap<String, ByteString> found = new TreeMap<>(values);
    found.keySet().removeIf(name -> !isOfData(name));
    return found;
  }

  /** Whether a setting of this name is one of {@link #ofData}. */
  public static boolean isOfData(String name) {
    return name.startsWith(CLASSES)
        || name.startsWith(TimeReset.PREFIX)
        || name.startsWith(RemovedBuckets.PREFIX)
        || name.equals(LastMigration.SETTING)
        || name.equals(RestoreTime.SETTING)
        || name.equals(ClockDoubt.SETTING);
  }

  /** Once these name any root secret, one that they do not name is retired too. */
  public boolean isRetired(String fingerprint) {
    if (fingerprint.startsWith(Revocations.ADOPTED)) {
      return values.containsKey(REVOKED + fingerprint);
    }
    ByteString end = values.get(SECRET + fingerprint);
    return end == null ? !under(SECRET).isEmpty() : end.toStringUtf8().equals(RETIRED);
  }

  /** When a root secret stops being accepted, in milliseconds since 1970. */
  public long endOfSecret(String fingerprint) {
    ByteString end = values.get(SECRET + fingerprint);
    return end == null ? Long.MAX_VALUE : Long.parseLong(end.toStringUtf8());
  }

  public Settings with(String name, ByteString value) {
    return apply(List.of(new PayloadExtension.Setting(name, value)));
  }

  public Settings withAll(Map<String, ByteString> changed) {
    return apply(
        changed.entrySet().stream()
            .map(each -> new PayloadExtension.Setting(each.getKey(), each.getValue()))
            .toList());
  }

  public Settings without(String name) {
    return apply(List.of(new PayloadExtension.Setting(name, null)));
  }

  /** Returns about how much room they take. */
  public long bytes() {
    return values.entrySet().stream()
        .mapToLong(entry -> entry.getKey().length() + entry.getValue().size())
        .sum();
  }

  /** Returns the changes that lead from these settings to others. */
  public List<PayloadExtension.Setting> changesTo(Settings next) {
    List<PayloadExtension.Setting> changes = new ArrayList<>();
    for (String name : values.keySet()) {
      if (next.get(name) == null) {
        changes.add(new PayloadExtension.Setting(name, null));
      }
    }
    next.values.forEach(
        (name, value) -> {
          if (!value.equals(get(name))) {
            changes.add(new PayloadExtension.Setting(name, value));
          }
        });
    return changes;
  }

  /** Returns this same object if there are no changes. */
  public Settings apply(List<PayloadExtension.Setting> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    SortedMap<String, ByteString> next = new TreeMap<>(values);
    changes.forEach(change -> next.compute(change.name(), (_, _) -> change.value()));
    return new Settings(next);
  }

  /** A row's value is never empty, so it begins with its length. */
  public static Row toRow(PayloadExtension.Setting change) {
    ByteString value = change.value();
    return new Row(
        RowKind.SETTING.key(ByteString.copyFromUtf8(change.name())),
        value == null ? null : new ByteWriter(0).varint(value.size()).raw(value).toArray());
  }

  public static Settings read(StoreView rows) {
    SortedMap<String, ByteString> values = new TreeMap<>();
    try (StoreCursor cursor = rows.cursor(RowKind.SETTING.first(), RowKind.SETTING.end())) {
      while (cursor.next()) {
        ByteReader value = new ByteReader(cursor.valueBuffer(), cursor.valueLength());
        values.put(
            ByteString.copyFrom(cursor.keyBuffer(), 1, cursor.keyLength() - 1).toStringUtf8(),
            ByteString.copyFrom(value.raw(value.count())));
      }
    }
    return new Settings(values);
  }
}
