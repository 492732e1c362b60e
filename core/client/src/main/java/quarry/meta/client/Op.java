package quarry.meta.client;

/** A change to one object, on its own or in a batch. */
public sealed interface Op permits PutOp, DeleteOp, RenameOp, CopyOp, PatchOp, CheckOp, OpInBucket {
  /**
   * Returns the operation for a bucket other than its batch's own. The caller must be allowed to
   * write to both. Needs format level 3.
   */
  default Op in(String bucket) {
    return new OpInBucket(WriteCalls.wire(this).setBucket(bucket).build());
  }
}
