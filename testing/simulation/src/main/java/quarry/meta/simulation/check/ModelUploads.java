package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.world.Violation;

/**
 * The open uploads at one index, and the parts of every completed one. The stream shows no part, so
 * each is recognised among those that were sent, by its size. Immutable.
 */
public record ModelUploads(SortedMap<Long, Open> open, Map<Long, List<Part>> completed) {
  static final String NAME = "uploads";
  static final ModelUploads NONE = new ModelUploads(new TreeMap<>(), Map.of());

  /** An upload that has begun and not ended. */
  public record Open(String bucket, ByteString key, long id, SortedMap<Integer, Part> parts) {
    long bytes() {
      return parts.values().stream().mapToLong(Part::getSize).sum();
    }

    Open with(Part part) {
      SortedMap<Integer, Part> next = new TreeMap<>(parts);
      next.put(part.getNumber(), part);
      return new Open(bucket, key, id, next);
    }
  }

  /** The writes that callers have sent, and that the log has yet to show. */
  static final class Sent {
    private final List<PutPart> parts = new ArrayList<>();
    private final Map<String, CompleteUpload> completionsByEtag = new HashMap<>();
    private final Set<String> etags = new HashSet<>();

    void add(Write write) {
      if (write.hasPutPart() && etags.add(write.getPutPart().getPart().getEtag())) {
        parts.add(write.getPutPart());
      } else if (write.hasCompleteUpload()) {
        completionsByEtag.put(write.getCompleteUpload().getEtag(), write.getCompleteUpload());
      }
    }
  }

  public Stream<Open> in(String bucket) {
    return open.values().stream().filter(upload -> upload.bucket.equals(bucket));
  }

  @Nullable Open find(String bucket, ByteString key, long id) {
    return in(bucket)
        .filter(upload -> upload.id == id && upload.key.equals(key))
        .findAny()
        .orElse(null);
  }

  List<Part> partsOf(ObjectRecord object) {
    return completed.getOrDefault(object.getUploadId(), List.of());
  }

  /** Takes a change of the kind UPLOAD. */
  ModelUploads after(Change change, Sent sent) {
    long id = (change.hasAfter() ? change.getAfter() : change.getBefore()).getUploadId();
    Open upload = open.get(id);
    SortedMap<Long, Open> next = new TreeMap<>(open);
    Map<Long, List<Part>> ended = new HashMap<>(completed);
    Violation.unless(
        upload == null
            ? !change.hasBefore() && !completed.containsKey(id)
            : change.getBefore().getSize() == upload.bytes(),
        NAME,
        () -> change + " does not follow " + upload);
    if (upload == null) {
      next.put(id, new Open(change.getBucket(), change.getKey(), id, new TreeMap<>()));
    } else if (change.hasAfter()) {
      Optional<PutPart> put =
          sent.parts.stream()
              .filter(
                  each ->
                      each.getUploadId() == id
                          && upload.with(each.getPart()).bytes() == change.getAfter().getSize())
              .findAny();
      Violation.unless(
          put.isPresent(), NAME, () -> change + " has a part that nobody sent, or has it again");
      sent.parts.remove(put.orElseThrow());
      next.put(id, upload.with(put.orElseThrow().getPart()));
    } else {
      next.remove(id);
      ended.put(id, List.copyOf(upload.parts.values()));
    }
    return new ModelUploads(next, ended);
  }

  /** Takes a change of an object, which drops the parts that a completion does not name. */
  ModelUploads afterObject(Change change, Sent sent) {
    ObjectRecord object = change.getAfter();
    CompleteUpload complete = sent.completionsByEtag.remove(object.getEtag());
    if (complete == null) {
      return this;
    }
    List<Part> used = named(complete, partsOf(object));
    Violation.unless(
        object.getUploadId() == complete.getUploadId()
            && used.size() == complete.getPartsCount()
            && object.getPartCount() == used.size()
            && object.getSize() == used.stream().mapToLong(Part::getSize).sum(),
        NAME,
        () -> complete + " made " + change + " of " + partsOf(object));
    Map<Long, List<Part>> next = new HashMap<>(completed);
    next.put(object.getUploadId(), used);
    return new ModelUploads(open, next);
  }

  /** What the manual says of a write to an upload, in a bucket that exists. */
  ErrorCode decide(Write write, History.Contents contents) {
    String bucket = write.getBucket();
    CompleteUpload complete = write.getCompleteUpload();
    Open upload =
        switch (write.getKindCase()) {
          case PUT_PART ->
              find(bucket, write.getPutPart().getKey(), write.getPutPart().getUploadId());
          case ABORT_UPLOAD ->
              find(bucket, write.getAbortUpload().getKey(), write.getAbortUpload().getUploadId());
          default -> find(bucket, complete.getKey(), complete.getUploadId());
        };
    if (upload == null) {
      return ErrorCode.NO_SUCH_UPLOAD;
    } else if (!write.hasCompleteUpload()) {
      return ErrorCode.OK;
    }
    ErrorCode error =
        OpRules.decide(Writes.asPut(complete), contents.get(bucket, complete.getKey()));
    return error != ErrorCode.OK
            || named(complete, upload.parts.values()).size() == complete.getPartsCount()
        ? error
        : ErrorCode.INVALID_PART;
  }

  private static List<Part> named(CompleteUpload complete, Collection<Part> parts) {
    return parts.stream()
        .filter(
            part ->
                complete.getPartsList().stream()
                    .anyMatch(
                        named ->
                            named.getNumber() == part.getNumber()
                                && named.getEtag().equals(part.getEtag())))
        .toList();
  }
}
