package quarry.meta.client;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.UploadPage;

/** One call of {@link Uploads#putInSteps}. */
final class SteppedPut {
  private static final int PARTS_IN_FLIGHT = 100;

  private final Scope scope;
  private final Uploads uploads;
  private final String bucket;
  private final Put put;
  private final List<Part> parts;

  /** The upload's content type, which tells it from clients' uploads and those of other parts. */
  private final String mark;

  SteppedPut(Scope scope, String bucket, Put put) {
    this.scope = scope;
    this.uploads = new Uploads(scope, 0);
    this.bucket = bucket;
    this.put = put;
    this.parts = put.getRecord().getPartListList();
    this.mark =
        "application/x-quarry-meta-import; parts="
            + UUID.nameUUIDFromBytes(
                PartPage.newBuilder().addAllParts(parts).build().toByteArray());
  }

  /** Returns the upload that an earlier call has left open. */
  @Nullable Upload findUpload() {
    for (UploadPage page : uploads.list(bucket, key())) {
      for (ObjectRecord open : page.getUploadsList()) {
        if (!open.getKey().equals(put.getRecord().getKey())) {
          return null;
        } else if (open.getContentType().equals(mark)) {
          return new Upload(bucket, key(), open.getUploadId());
        }
      }
    }
    return null;
  }

  Receipt run() {
    Upload found = findUpload();
    PutOp empty = PutOp.of(key(), 0, "").storageClass(put.getRecord().getStorageClass());
    Upload upload = found != null ? found : uploads.begin(bucket, empty.contentType(mark));
    try {
      store(upload, parts);
      Put.Builder last = put.toBuilder();
      last.getRecordBuilder().clearPartList().setUploadId(upload.id()).setPartCount(parts.size());
      Batch.Builder batch = Batch.newBuilder().addOps(BatchOp.newBuilder().setPut(last));
      return scope.await(
          () -> new AsyncSession(scope).write(WriteCalls.to(bucket).setBatch(batch)));
    } catch (OutcomeUnknownException | UnavailableException e) {
      throw e;
    } catch (QuarryException refusal) {
      try {
        discard(upload);
      } catch (QuarryException e) {
        refusal.addSuppressed(e);
      }
      throw refusal;
    }
  }

  /**
   * An abort reports blobs as free some time later, when the import may have ended and a collector
   * heeds that again. So the parts first give up their blobs. Each also loses its size, so that no
   * put of another import can take the upload then. Parts without bytes follow once that is so.
   */
  void discard(Upload upload) {
    if (put.getRecord().getSize() > 0) {
      empty(upload, part -> part.getSize() > 0);
      empty(upload, part -> part.getSize() == 0);
    }
    uploads.abort(upload);
  }

  private void empty(Upload upload, Predicate<Part> which) {
    store(
        upload,
        parts.stream()
            .filter(which)
            .map(part -> Part.newBuilder().setNumber(part.getNumber()).build())
            .toList());
  }

  private void store(Upload upload, List<Part> all) {
    for (int from = 0; from < all.size(); from += PARTS_IN_FLIGHT) {
      List<CompletableFuture<Receipt>> sent =
          all.subList(from, Math.min(all.size(), from + PARTS_IN_FLIGHT)).stream()
              .map(part -> new AsyncSession(scope).write(Uploads.partWrite(upload, part)))
              .toList();
      sent.forEach(each -> scope.await(() -> each));
    }
  }

  private String key() {
    return put.getRecord().getKey().toStringUtf8();
  }
}
