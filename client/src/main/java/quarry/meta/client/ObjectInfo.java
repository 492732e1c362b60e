package quarry.meta.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * An object's metadata. A listed object has no location, content type, user metadata or body; stat
 * it for those.
 *
 * @param record the wire form, whose own key may be empty
 */
public record ObjectInfo(String key, ObjectRecord record) {
  /** Wraps a record that carries its key, as those of a scan do. */
  public static ObjectInfo of(ObjectRecord record) {
    return new ObjectInfo(record.getKey().toStringUtf8(), record);
  }

  public long size() {
    return record.getSize();
  }

  public String etag() {
    return record.getEtag();
  }

  public String storageClass() {
    return StorageClasses.of(record);
  }

  public Instant modified() {
    return Instant.ofEpochMilli(record.getModifiedMs());
  }

  /** Set by the service. Grows with every write to the key. */
  public long version() {
    return record.getVersion();
  }

  /** Where Quarry's data layer keeps the bytes. */
  public ByteString location() {
    return record.getLocation();
  }

  /** The media type, or empty if none was given. */
  public String contentType() {
    return record.getContentType();
  }

  public Map<String, String> userMetadata() {
    Map<String, String> entries = new LinkedHashMap<>();
    record.getUserMetadataList().forEach(entry -> entries.put(entry.getName(), entry.getValue()));
    return Collections.unmodifiableMap(entries);
  }

  /** The object's data, if it is stored inline. */
  public Optional<ByteString> body() {
    return record.hasBody() ? Optional.of(record.getBody()) : Optional.empty();
  }
}
