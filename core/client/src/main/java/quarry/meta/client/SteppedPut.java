package quarry.meta.client;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ErrorCode;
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
    this.uploads = uploadsOf(scope);
    this.bucket = bucket;
    this.put = put;
    this.parts = put.getRecord().getPartListList();
    this.mark =
        Writes.IMPORT_UPLOAD_TYPE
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
    if (put.getRecord().getSize() == 0) {
      // Nothing could keep another import from taking its upload while that is being discarded.
      throw QuarryException.of(
          Replies.error(ErrorCode.INVALID_ARGUMENT, "an empty object cannot have so many parts"));
    }
    Upload found = findUpload();
    PutOp empty = PutOp.of(key(), 0, "").storageClass(put.getRecord().getStorageClass());
    Upload upload = found != null ? found : uploads.begin(bucket, empty.contentType(mark));
    try {
      store(scope, upload, parts);
      Put.Builder last = put.toBuilder();
      last.getRecordBuilder().clearPartList().setUploadId(upload.id()).setPartCount(parts.size());
      Batch.Builder batch = Batch.newBuilder().addOps(BatchOp.newBuilder().setPut(last));
      return scope.await(
          () -> new AsyncSession(scope).write(WriteCalls.to(bucket).setBatch(batch)));
    } catch (OutcomeUnknownException | UnavailableException e) {
      throw e;
    } catch (QuarryException refusal) {
      try {
        discard(scope, upload);
      } catch (QuarryException e) {
        refusal.addSuppressed(e);
      }
      throw refusal;
    }
  }

  /** Ends every upload that such a call has left open in a bucket. */
  static void discardAll(Scope scope, String bucket) {
    try {
      for (UploadPage page : uploadsOf(scope).list(bucket, "")) {
        page.getUploadsList().stream()
            .filter(open -> open.getContentType().startsWith(Writes.IMPORT_UPLOAD_TYPE))
            .map(open -> new Upload(bucket, open.getKey().toStringUtf8(), open.getUploadId()))
            .forEach(upload -> discard(scope, upload));
      }
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_BUCKET) {
        throw e;
      }
    }
  }

  /**
   * Ends an upload without announcing its blobs, which the row's store still needs. The leader sees
   * to that, but one of release 0.6.0 or earlier does not, so an import's writes first replace the
   * parts by empty ones. Those with bytes go first, since no put of another import can take an
   * upload that has lost bytes.
   */
  static void discard(Scope scope, Upload upload) {
    Uploads uploads = uploadsOf(scope);
    try {
      List<Part> stored = uploads.parts(upload).getPartsList();
      store(scope.forImport(), upload, emptied(stored, part -> part.getSize() > 0));
      store(scope.forImport(), upload, emptied(stored, part -> part.getSize() == 0));
      uploads.abort(upload);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_UPLOAD) {
        throw e;
      }
    }
  }

  private static List<Part> emptied(List<Part> parts, Predicate<Part> which) {
    return parts.stream()
        .filter(which)
        .map(part -> Part.newBuilder().setNumber(part.getNumber()).build())
        .toList();
  }

  private static void store(Scope scope, Upload upload, List<Part> all) {
    for (int from = 0; from < all.size(); from += PARTS_IN_FLIGHT) {
      List<CompletableFuture<Receipt>> sent =
          all.subList(from, Math.min(all.size(), from + PARTS_IN_FLIGHT)).stream()
              .map(part -> new AsyncSession(scope).write(Uploads.partWrite(upload, part)))
              .toList();
      awaitAll(scope, sent);
    }
  }

  /** Throws a refusal only once no part can arrive any more, or a discard would miss that part. */
  private static void awaitAll(Scope scope, List<CompletableFuture<Receipt>> sent) {
    QuarryException refusal = null;
    for (CompletableFuture<Receipt> each : sent) {
      try {
        scope.await(() -> each);
      } catch (OutcomeUnknownException e) {
        throw e;
      } catch (QuarryException e) {
        refusal = refusal == null ? e : refusal;
      }
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  /** These reads serve a write, which needs no complete bucket. */
  private static Uploads uploadsOf(Scope scope) {
    return new Uploads(scope.requiringCompleteBuckets(false), 0);
  }

  private String key() {
    return put.getRecord().getKey().toStringUtf8();
  }
}
