package quarry.meta.client;

import java.util.List;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.Part;

/** What {@link Uploads#complete} makes of an upload. Immutable. */
public final class CompleteOp {
  final CompleteUpload wire;

  private CompleteOp(CompleteUpload.Builder wire) {
    this.wire = wire.build();
  }

  /**
   * Takes the object's etag, and its parts by ascending number. Only their numbers and etags are
   * used.
   */
  public static CompleteOp of(String etag, List<Part> parts) {
    CompleteUpload.Builder wire = CompleteUpload.newBuilder().setEtag(Utf8.checked(etag));
    parts.forEach(
        part -> wire.addPartsBuilder().setNumber(part.getNumber()).setEtag(part.getEtag()));
    return new CompleteOp(wire);
  }

  /** As in {@link PutOp}, like the other conditions. If one fails, the upload stays open. */
  public CompleteOp ifAbsent() {
    return new CompleteOp(wire.toBuilder().setIfAbsent(true));
  }

  public CompleteOp ifExists() {
    return new CompleteOp(wire.toBuilder().setIfExists(true));
  }

  public CompleteOp ifMatch(String etag) {
    return new CompleteOp(wire.toBuilder().setIfMatch(Utf8.checked(etag)));
  }

  public CompleteOp ifVersion(long version) {
    return new CompleteOp(wire.toBuilder().setIfVersion(version));
  }
}
