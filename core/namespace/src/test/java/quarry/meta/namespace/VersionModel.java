package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;

/**
 * One bucket as S3's manual describes it: for each key, a list of versions, newest first. Keys are
 * ASCII.
 */
final class VersionModel {
  /** A marker has no etag and no blob. An object's size is its etag's length. */
  record Version(long id, String etag, String blob, String attributes) {
    boolean isMarker() {
      return etag.isEmpty();
    }
  }

  /** What a write's reply says. */
  record Answer(ErrorCode error, @Nullable Long versionId, boolean isMarker) {
    static Answer of(ErrorCode error) {
      return new Answer(error, null, false);
    }
  }

  private static final Version MARKER = new Version(0, "", "", "");

  final TreeMap<String, List<Version>> keys = new TreeMap<>();
  Versioning versioning = Versioning.UNVERSIONED;
  private long quotaObjects = Limits.NO_QUOTA;

  /** The markers that were added under a quota, less all that were removed since. */
  private long countedMarkers;

  VersionModel copy() {
    VersionModel copy = new VersionModel();
    keys.forEach((key, versions) -> copy.keys.put(key, new ArrayList<>(versions)));
    copy.versioning = versioning;
    copy.quotaObjects = quotaObjects;
    copy.countedMarkers = countedMarkers;
    return copy;
  }

  /** Takes the number that the write's new versions get if versioning is enabled. */
  Answer write(Write write, long number) {
    if (write.hasUpdateBucket()) {
      UpdateBucket update = write.getUpdateBucket();
      versioning =
          update.getVersioning() == Versioning.UNVERSIONED ? versioning : update.getVersioning();
      quotaObjects = update.hasQuotaObjects() ? update.getQuotaObjects() : quotaObjects;
      return Answer.of(ErrorCode.OK);
    }
    long id = versioning == Versioning.VERSIONING_ENABLED ? number : 0;
    VersionModel trial = copy();
    boolean makesVersion = false;
    boolean touchesCurrent = false;
    for (BatchOp op : Writes.operations(write)) {
      Version current = trial.find(Writes.target(op), null);
      ErrorCode error = trial.apply(op, id);
      // Every write to a current object makes another instance of it.
      touchesCurrent |= !isSame(current, trial.find(Writes.target(op), null));
      if (error != ErrorCode.OK) {
        return Answer.of(error);
      }
      makesVersion |= !op.hasPatch() && !op.getDelete().hasVersionId();
    }
    if (quotaObjects != Limits.NO_QUOTA
        && trial.objects().count() > Math.max(quotaObjects, objects().count())) {
      return Answer.of(ErrorCode.ACCESS_DENIED);
    }
    long counted = Math.max(0, countedMarkers + trial.markers() - markers());
    if (quotaObjects != Limits.NO_QUOTA
        && counted > quotaObjects
        && trial.markers() > markers()
        && !touchesCurrent) {
      return Answer.of(ErrorCode.ACCESS_DENIED);
    }
    countedMarkers = quotaObjects != Limits.NO_QUOTA || countedMarkers > 0 ? counted : 0;
    Delete delete = write.getDelete();
    Version named = delete.hasVersionId() ? find(delete.getKey(), delete.getVersionId()) : null;
    keys.clear();
    keys.putAll(trial.keys);
    makesVersion &= versioning != Versioning.UNVERSIONED;
    return new Answer(
        ErrorCode.OK,
        makesVersion ? id : null,
        (write.hasDelete() && makesVersion) || (named != null && named.isMarker()));
  }

  /** Every version but the markers. */
  Stream<Version> objects() {
    return keys.values().stream().flatMap(List::stream).filter(version -> !version.isMarker());
  }

  private long markers() {
    return keys.values().stream().flatMap(List::stream).filter(Version::isMarker).count();
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(@Nullable Version one, @Nullable Version other) {
    return one == other;
  }

  /** With no id, finds the current object. */
  @Nullable Version find(ByteString key, @Nullable Long id) {
    Stream<Version> versions = keys.getOrDefault(key.toStringUtf8(), List.of()).stream();
    return (id == null
            ? versions.limit(1).filter(latest -> !latest.isMarker())
            : versions.filter(version -> version.id == id))
        .findAny()
        .orElse(null);
  }

  /** Returns a whole listing, as {@link #describe} does or as {@code [prefix]}. */
  List<String> list(String prefix, String delimiter, String startAfter) {
    Set<String> entries = new LinkedHashSet<>();
    keys.forEach(
        (key, versions) -> {
          int at = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
          String name = at < 0 ? key : key.substring(0, at + delimiter.length());
          if (key.startsWith(prefix) && name.compareTo(startAfter) > 0) {
            versions.forEach(
                each ->
                    entries.add(
                        at < 0
                            ? describe(key, each.id, each.etag, each.equals(versions.getFirst()))
                            : "[" + name + "]"));
          }
        });
    return List.copyOf(entries);
  }

  static String describe(String key, long id, String etag, boolean isLatest) {
    return key + " " + id + " " + (etag.isEmpty() ? "marker" : etag) + (isLatest ? " latest" : "");
  }

  private ErrorCode apply(BatchOp op, long id) {
    ByteString target = Writes.target(op);
    switch (op.getOpCase()) {
      case PUT -> {
        if (op.getPut().getIfAbsent() && find(target, null) != null) {
          return ErrorCode.PRECONDITION_FAILED;
        }
        ObjectRecord record = op.getPut().getRecord();
        add(target, id, new Version(0, record.getEtag(), record.getLocation().toStringUtf8(), ""));
      }
      case DELETE -> {
        Delete delete = op.getDelete();
        Version named = find(target, delete.hasVersionId() ? delete.getVersionId() : null);
        if (delete.getIfExists() && named == null) {
          return ErrorCode.NO_SUCH_KEY;
        } else if (delete.hasVersionId()) {
          remove(target, delete.getVersionId());
        } else {
          add(target, id, MARKER);
        }
      }
      case RENAME -> {
        Version source = find(op.getRename().getKey(), null);
        if (source == null) {
          return ErrorCode.NO_SUCH_KEY;
        } else if (!op.getRename().getKey().equals(target)) {
          add(op.getRename().getKey(), id, MARKER);
        }
        add(target, id, source);
      }
      case COPY -> {
        Version source =
            find(
                op.getCopy().getKey(),
                op.getCopy().hasVersionId() ? op.getCopy().getVersionId() : null);
        if (source == null || source.isMarker()) {
          return ErrorCode.NO_SUCH_KEY;
        }
        add(target, id, source);
      }
      default -> {
        Patch patch = op.getPatch();
        Version old = find(target, patch.hasVersionId() ? patch.getVersionId() : null);
        if (old == null || old.isMarker()) {
          return ErrorCode.NO_SUCH_KEY;
        }
        Collections.replaceAll(
            requireNonNull(keys.get(target.toStringUtf8())),
            old,
            new Version(old.id, old.etag, old.blob, patch.getAttributes().toStringUtf8()));
      }
    }
    return ErrorCode.OK;
  }

  private void add(ByteString key, long id, Version data) {
    remove(key, id);
    if (!data.isMarker() || versioning != Versioning.UNVERSIONED) {
      keys.computeIfAbsent(key.toStringUtf8(), _ -> new ArrayList<>())
          .addFirst(new Version(id, data.etag, data.blob, data.attributes));
    }
  }

  private void remove(ByteString key, long id) {
    keys.getOrDefault(key.toStringUtf8(), new ArrayList<>()).removeIf(version -> version.id == id);
    keys.values().removeIf(List::isEmpty);
  }
}
