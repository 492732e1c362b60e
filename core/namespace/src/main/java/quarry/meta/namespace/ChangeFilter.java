package quarry.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.RowCodec;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.codec.TombstoneRows;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Request;

/**
 * Which rows' changes a reader may see, and which it has asked for. A row's <em>place</em> is its
 * bucket's name, a zero byte and the rest of its key, so a bucket's own row comes under the empty
 * prefix and no other.
 */
public final class ChangeFilter {
  public static final ChangeFilter NONE =
      new ChangeFilter(List.of(), ByteString.EMPTY, true, EnumSet.allOf(Change.Kind.class));

  /** The {@link BucketPatterns} that limit the reader's credential, if any. */
  private final List<String> patterns;

  /** How the wanted places start. Empty if the reader named no bucket. */
  private final byte[] wanted;

  private final boolean objectModel;
  private final Set<Change.Kind> known;

  private ChangeFilter(
      List<String> patterns, ByteString wanted, boolean objectModel, Set<Change.Kind> known) {
    this.known = known;
    this.objectModel = objectModel;
    this.patterns = patterns;
    this.wanted = wanted.toByteArray();
  }

  public static ChangeFilter limitedTo(List<String> patterns) {
    return new ChangeFilter(patterns, ByteString.EMPTY, false, ChangeKinds.OF_THIRD_LEVEL);
  }

  public static ChangeFilter of(Request request) {
    ReadChanges read = request.getReadChanges();
    return new ChangeFilter(
        request.getCallerBucketsList(),
        read.hasBucket() ? ScanPosition.of(read.getBucket(), read.getPrefix()) : ByteString.EMPTY,
        read.getObjectModel(),
        ChangeKinds.knownTo(read));
  }

  /** Returns the place of a row, or null if the stream leaves out its kind. */
  public static byte @Nullable [] placeOf(RowKey row) {
    if (!(row.kind().codec() instanceof RowCodec.Streamed)) {
      ByteString absent = TombstoneRows.absentKeyIn(row);
      return absent == null
          ? null
          : ScanPosition.toArray(Keys.bucketOf(row.bytes()).toStringUtf8(), absent);
    }
    byte[] key = row.bytes();
    if (row.kind() == RowKind.UPLOAD
        || row.kind() == RowKind.OLD_VERSION
        || row.kind().isRemoval()) {
      return NumberedKeys.positionOf(key);
    }
    boolean isOfBucket = row.kind() == RowKind.BUCKET || row.kind() == RowKind.BUCKET_CONFIG;
    return Arrays.copyOfRange(key, 1, isOfBucket ? key.length + 1 : key.length);
  }

  public boolean passesEverything() {
    return patterns.isEmpty() && !namesBucket();
  }

  List<String> patterns() {
    return patterns;
  }

  boolean knowsObjectModel() {
    return objectModel;
  }

  boolean knows(Change.Kind kind) {
    return known.contains(kind);
  }

  boolean namesBucket() {
    return wanted.length > 0;
  }

  /** Unless it passes everything: the place of every row that passes starts with one of these. */
  public List<byte[]> starts() {
    return namesBucket()
        ? List.of(wanted)
        : patterns.stream()
            .map(each -> BucketPatterns.isPrefix(each) ? BucketPatterns.stem(each) : each + '\0')
            .map(start -> start.getBytes(UTF_8))
            .toList();
  }

  /**
   * Whether the row's changes count in ordinals. A reader without the object model is never given
   * an old version.
   */
  boolean numbers(RowKey row) {
    return allows(row) && (objectModel || row.kind() != RowKind.OLD_VERSION);
  }

  /** Whether the stream has the row's changes, and the credential may see them. */
  private boolean allows(RowKey row) {
    return row.kind().codec() instanceof RowCodec.Streamed codec
        && (objectModel || !codec.needsObjectModel())
        && isPermitted(row);
  }

  /** Whether the row stands for the delete of an absent key, and this reader gets those. */
  boolean passesAbsentDelete(RowKey row) {
    return objectModel
        && !namesBucket()
        && TombstoneRows.absentKeyIn(row) != null
        && isPermitted(row);
  }

  /** Whether the credential covers the row's bucket. */
  boolean isPermitted(RowKey row) {
    if (patterns.isEmpty()) {
      return true;
    }
    String bucket = RowKind.bucketOf(row.bytes());
    return bucket != null && BucketPatterns.allow(patterns, bucket);
  }

  boolean passes(RowKey row) {
    byte[] place = namesBucket() ? placeOf(row) : wanted;
    return place != null
        && Keys.startsWith(place, place.length, wanted, wanted.length)
        && allows(row);
  }
}
