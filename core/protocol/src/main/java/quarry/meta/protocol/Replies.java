package quarry.meta.protocol;

import com.google.protobuf.MessageLite;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/** Builds replies. */
public final class Replies {
  /** For an S3 write whose id has an answer that may be meant for another call. */
  public static final Reply AMBIGUOUS_RETRY =
      error(
              ErrorCode.OUTCOME_UNKNOWN,
              "an equal write with this amz-sdk-invocation-id may have come before, from this call"
                  + " or from another process; this attempt changed nothing, so read the key to see"
                  + " what it holds")
          .toBuilder()
          .setCause(Cause.REPEATED)
          .build();

  /** Clients know this refusal by its words, which older nodes use too. */
  public static final Reply NO_ROOM_FOR_PIN =
      overloaded("this node already holds as many pins as it allows this caller");

  /** Likewise. The node is sound, and serves other reads. */
  public static final Reply INDEX_AHEAD =
      unavailable("minIndex is beyond the end of this cluster's log");

  private Replies() {}

  public static Reply ok(long index) {
    return Reply.newBuilder().setIndex(index).build();
  }

  public static Reply ok(long index, MessageLite body) {
    return Reply.newBuilder().setIndex(index).setBody(body.toByteString()).build();
  }

  public static Reply error(ErrorCode code, String message) {
    return Reply.newBuilder().setError(code).setMessage(message).build();
  }

  public static Reply unavailable(String message) {
    return error(ErrorCode.UNAVAILABLE, message);
  }

  /** Refuses for load, which a client answers by waiting and not by asking a voter. */
  public static Reply overloaded(String message) {
    return unavailable(message).toBuilder().setCause(Cause.OVERLOADED).build();
  }

  /** For a read whose reply even an idle node of this size has no room for. */
  public static Reply tooLarge() {
    return unavailable(
            "the reply is too large for this node's heap; ask for less, or ask a node with more")
        .toBuilder()
        .setCause(Cause.TOO_LARGE)
        .build();
  }

  /** Refuses a caller that might take a record's going to mean that its blob is free. */
  public static Reply needsObjectModel(String bucket) {
    return error(
            ErrorCode.INVALID_ARGUMENT,
            "records of the bucket "
                + bucket
                + " may share their blobs, so a program that frees the blob of each deleted record"
                + " would lose data; one that knows this must set objectModel")
        .toBuilder()
        .setCause(Cause.NEEDS_OBJECT_MODEL)
        .build();
  }

  /** Refuses a program that would take a bucket's current objects for all that it holds. */
  public static Reply needsVersions(String bucket) {
    return error(
        ErrorCode.INVALID_ARGUMENT,
        "the bucket "
            + bucket
            + " keeps old versions, which this program would miss; upgrade one of release 0.5.0 to "
            + Release.CURRENT
            + ", over JSON name old-version in knownKinds, or give the command --knows-versions");
  }
}
