package quarry.meta.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.StatResult;

/**
 * An object's metadata. A plain listing leaves out the location, content type, user metadata and
 * body, and asking a {@linkplain #isPartial partial} record for one of them throws. A {@link
 * Displaced} record lacks only its body.
 *
 * @param record the wire form, whose own key may be empty
 */
public record ObjectInfo(String key, ObjectRecord record) {
  static final String PARTIAL =
      "The listing left out this object's location, content type, metadata or body;"
          + " stat it, or list with fullRecords()";
  static final String BODY_OMITTED =
      "The write's reply left out this object's inline body;"
          + " stat the object before you replace or delete it";

  /** Wraps a record that carries its key, as those of a scan do. */
  public static ObjectInfo of(ObjectRecord record) {
    return new ObjectInfo(record.getKey().toStringUtf8(), record);
  }

  /** Pairs keys with the results that a reply has for them, in order. */
  static List<Optional<ObjectInfo>> byKeys(List<String> keys, List<StatResult> results) {
    List<Optional<ObjectInfo>> found = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      StatResult result = results.get(i);
      found.add(
          result.hasRecord()
              ? Optional.of(new ObjectInfo(keys.get(i), result.getRecord()))
              : Optional.empty());
    }
    return Collections.unmodifiableList(found);
  }

  /** Whether the object has a location, content type, user metadata or body that was left out. */
  public boolean isPartial() {
    return record.getPartial() || record.getBodyOmitted();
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

  /**
   * Names this version for good, unlike {@link #version}. A plain listing leaves it out. See {@link
   * Versions}.
   */
  public String versionId() {
    return VersionIds.format(whole().getVersionId());
  }

  /** Where Quarry's data layer keeps the bytes. */
  public ByteString location() {
    return whole().getLocation();
  }

  /** The media type, or empty if none was given. */
  public String contentType() {
    return whole().getContentType();
  }

  public Map<String, String> userMetadata() {
    Map<String, String> entries = new LinkedHashMap<>();
    whole().getUserMetadataList().forEach(entry -> entries.put(entry.getName(), entry.getValue()));
    return Collections.unmodifiableMap(entries);
  }

  /** See {@link PutOp#attributes}. A plain listing leaves them out. */
  public ByteString attributes() {
    return whole().getAttributes();
  }

  /** How many parts hold its data in place of a location, or 0. See {@link Uploads#parts}. */
  public int partCount() {
    return whole().getPartCount();
  }

  /** The object's data, if it is stored inline. */
  public Optional<ByteString> body() {
    if (record.getBodyOmitted()) {
      throw new IllegalStateException(BODY_OMITTED);
    }
    return whole().hasBody() ? Optional.of(record.getBody()) : Optional.empty();
  }

  private ObjectRecord whole() {
    if (record.getPartial()) {
      throw new IllegalStateException(PARTIAL);
    }
    return record;
  }
}
