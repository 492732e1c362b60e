package quarry.meta.client;

import com.google.protobuf.Parser;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.BeginUpload;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UploadPage;
import quarry.meta.protocol.wire.Write;

/**
 * Blocking calls for multipart uploads. Those that name an upload fail with NO_SUCH_UPLOAD once it
 * is completed or aborted. Needs format level 3. Thread-safe.
 */
public final class Uploads {
  private final Scope scope;
  private final long pinId;

  Uploads(Scope scope, long pinId) {
    this.scope = scope;
    this.pinId = pinId;
  }

  /**
   * Begins an upload for an object with the put's key, class, content type, metadata and
   * attributes.
   *
   * @throws IllegalArgumentException if the put has a condition, which belongs in {@link #complete}
   */
  public Upload begin(String bucket, PutOp object) {
    if (!object.wire.toBuilder()
        .clearRecord()
        .clearKeepModified()
        .build()
        .equals(Put.getDefaultInstance())) {
      throw new IllegalArgumentException("an upload's conditions are tested when it completes");
    }
    ObjectRecord record = object.wire.getRecord();
    BeginUpload.Builder begin =
        BeginUpload.newBuilder().setRecord(record).setKeepModified(object.wire.getKeepModified());
    return new Upload(
        bucket,
        record.getKey().toStringUtf8(),
        write(WriteCalls.to(bucket).setBeginUpload(begin)).version());
  }

  /**
   * Stores a part, numbered from 1 to 10,000, in place of any with that number. In a bucket that
   * counts blobs, a record or another part must still hold its location.
   */
  public Receipt putPart(Upload upload, Part part) {
    return write(partWrite(upload, part));
  }

  /** The same for a part whose location is {@linkplain PutOp#newLocation new}. */
  public Receipt putNewPart(Upload upload, Part part, BirthToken birth) {
    Write.Builder write = partWrite(upload, part);
    write.getPutPartBuilder().setBirth(birth);
    return write(write);
  }

  /**
   * For imports: makes a put that lists more parts than one write holds. They go into an upload,
   * which the put then ends, under its own conditions. A refusal aborts the upload, which frees no
   * blob. Any other failure may leave it open, and the next call with these parts goes on with it.
   * Needs a leader of release 0.5.0.
   */
  public Receipt putInSteps(String bucket, PutOp put) {
    return new SteppedPut(scope, bucket, put.wire).run();
  }

  /** Whether {@link #putInSteps} has left an upload open for this put. */
  public boolean isBegunInSteps(String bucket, PutOp put) {
    return new SteppedPut(scope, bucket, put.wire).findUpload() != null;
  }

  /** Ends that upload, if there is one. Its blobs are not announced as free. */
  public void discardSteps(String bucket, PutOp put) {
    Upload left = new SteppedPut(scope, bucket, put.wire).findUpload();
    if (left != null) {
      SteppedPut.discard(scope, left);
    }
  }

  static Write.Builder partWrite(Upload upload, Part part) {
    return WriteCalls.to(upload.bucket())
        .setPutPart(
            PutPart.newBuilder()
                .setKey(Utf8.encode(upload.key()))
                .setUploadId(upload.id())
                .setPart(part));
  }

  /**
   * Stores the object and ends the upload, in one step. Fails with INVALID_PART if a part is
   * missing or differs.
   */
  public Receipt complete(Upload upload, CompleteOp complete) {
    return write(
        WriteCalls.to(upload.bucket())
            .setCompleteUpload(
                complete.wire.toBuilder()
                    .setKey(Utf8.encode(upload.key()))
                    .setUploadId(upload.id())));
  }

  public Receipt abort(Upload upload) {
    return write(
        WriteCalls.to(upload.bucket())
            .setAbortUpload(
                AbortUpload.newBuilder()
                    .setKey(Utf8.encode(upload.key()))
                    .setUploadId(upload.id())));
  }

  /**
   * Walks the open uploads under a prefix, by key and then oldest first. Each has the time at which
   * it began.
   */
  public Iterable<UploadPage> list(String bucket, String prefix) {
    ListUploads first =
        ListUploads.newBuilder()
            .setBucket(bucket)
            .setPrefix(Utf8.encode(prefix))
            .setPinId(pinId)
            .build();
    return () ->
        new Pages<UploadPage>(
            last ->
                read(
                    scope
                        .newRead()
                        .setListUploads(
                            first.toBuilder()
                                .setContinuationToken(
                                    last == null ? "" : last.getContinuationToken())),
                    UploadPage.parser()),
            page -> !page.getContinuationToken().isEmpty());
  }

  /** Returns an open upload with its parts. Parts may be put between its pages of 1,000. */
  public PartPage parts(Upload upload) {
    return allParts(partsOf(upload.bucket(), upload.key()).setUploadId(upload.id()));
  }

  /** Returns an object with all its parts, if it has any. Fails with NO_SUCH_KEY. */
  public PartPage parts(String bucket, String key) {
    return allParts(partsOf(bucket, key));
  }

  /**
   * The same with only the parts that hold a byte from {@code from} and below {@code to}. Up to
   * 1,000 take one call.
   */
  public PartPage parts(String bucket, String key, long from, long to) {
    return allParts(partsOf(bucket, key).setFromByte(from).setToByte(to));
  }

  /** Returns one of a key's {@link Versions} with all its parts. Fails with NO_SUCH_KEY. */
  public PartPage partsOfVersion(String bucket, String key, String versionId) {
    return allParts(partsOf(bucket, key).setVersionId(VersionIds.parse(versionId)));
  }

  /** The same, with only the parts that have a byte from {@code from} and below {@code to}. */
  public PartPage partsOfVersion(String bucket, String key, String versionId, long from, long to) {
    ListParts.Builder list = partsOf(bucket, key).setFromByte(from).setToByte(to);
    return allParts(list.setVersionId(VersionIds.parse(versionId)));
  }

  private ListParts.Builder partsOf(String bucket, String key) {
    return ListParts.newBuilder().setBucket(bucket).setKey(Utf8.encode(key)).setPinId(pinId);
  }

  private PartPage allParts(ListParts.Builder list) {
    PartPage.Builder all = PartPage.newBuilder();
    while (true) {
      int count = all.getPartsCount();
      list.setAfterNumber(count == 0 ? 0 : all.getParts(count - 1).getNumber());
      PartPage page = read(scope.newRead().setListParts(list), PartPage.parser());
      if (count > 0 && page.getRecord().getUploadId() != all.getRecord().getUploadId()) {
        all.clear(); // The object was replaced between two pages.
      } else if (page.getTruncated()) {
        all.setRecord(page.getRecord()).addAllParts(page.getPartsList());
      } else {
        return all.setRecord(page.getRecord()).addAllParts(page.getPartsList()).build();
      }
    }
  }

  private <T> T read(Request.Builder request, Parser<T> parser) {
    return scope.await(
        () -> scope.read(request, (reply, from) -> parser.parseFrom(reply.getBody())));
  }

  private Receipt write(Write.Builder write) {
    return scope.await(() -> new AsyncSession(scope.forWrites()).write(write));
  }
}
