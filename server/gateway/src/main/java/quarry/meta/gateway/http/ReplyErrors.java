package quarry.meta.gateway.http;

import com.google.protobuf.InvalidProtocolBufferException;
import quarry.meta.protocol.RecordTests;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Gives each native error its HTTP status, its name, and words for when it came with none. */
public final class ReplyErrors {
  private ReplyErrors() {}

  /** For a reply that the port made up before any request was passed on. */
  public static Refusal toRefusal(Reply reply) {
    return toRefusal(Request.getDefaultInstance(), reply);
  }

  public static Refusal toRefusal(Request request, Reply reply) {
    if (request.getRequireComplete() && reply.getError() == ErrorCode.UPGRADE_REQUIRED) {
      return notComplete();
    }
    Refusal plain =
        switch (reply.getCause()) {
          case UNKNOWN_STORAGE_CLASS ->
              new Refusal(400, "InvalidStorageClass", "the storage class is not known");
          case BUCKET_NOT_COMPLETE -> notComplete();
          case NO_SUCH_VERSION -> new Refusal(404, "NoSuchVersion", "the key has no such version");
          case DELETE_MARKER ->
              request.hasWrite()
                  ? new Refusal(400, "InvalidRequest", "the version is a delete marker")
                  : new Refusal(405, "MethodNotAllowed", "the version is a delete marker");
          case DATA_ELSEWHERE -> dataIsElsewhere();
          case QUOTA_EXCEEDED -> new Refusal(403, "QuotaExceeded", "the bucket is at its quota");
          case NEEDS_OBJECT_MODEL -> new Refusal(400, "NeedsObjectModel", "set objectModel");
          case UNHELD_LOCATION -> new Refusal(400, "UnheldLocation", "nothing holds the location");
          case EXPIRED_BIRTH_TOKEN ->
              new Refusal(400, "ExpiredBirthToken", "the birth token has expired");
          case UNKNOWN_CHANGE_KIND ->
              new Refusal(400, "UnknownChangeKind", "the next change is of another kind");
          case IDEMPOTENCY_KEY_REUSED ->
              new Refusal(422, "IdempotencyKeyReused", "the key belongs to another write");
          default -> describe(reply.getError(), request.hasWrite());
        };
    String message = reply.getMessage().isEmpty() ? plain.getMessage() : reply.getMessage();
    if (reply.getError() == ErrorCode.NOT_LEADER) {
      message += leaderHint(reply);
    }
    return new Refusal(plain.status().code(), plain.code(), message);
  }

  private static Refusal describe(ErrorCode error, boolean write) {
    return switch (error) {
      case NO_SUCH_KEY -> new Refusal(404, "NoSuchKey", "the key does not exist");
      case NO_SUCH_BUCKET -> new Refusal(404, "NoSuchBucket", "the bucket does not exist");
      case BUCKET_ALREADY_EXISTS -> new Refusal(409, "BucketAlreadyExists", "the bucket exists");
      case BUCKET_NOT_EMPTY -> new Refusal(409, "BucketNotEmpty", "the bucket holds objects");
      case NO_SUCH_UPLOAD ->
          new Refusal(404, "NoSuchUpload", "the key has no open upload with this id");
      case INVALID_PART ->
          new Refusal(
              400,
              "InvalidPart",
              "the upload lacks one of these parts, or has it with another etag");
      case PRECONDITION_FAILED -> Refusal.preconditionFailed();
      case INVALID_BUCKET_NAME -> new Refusal(400, "InvalidBucketName", "not an S3 bucket name");
      case KEY_TOO_LONG -> new Refusal(400, "KeyTooLongError", "the key is too long");
      case INVALID_ARGUMENT -> Refusal.invalidArgument("the request is not valid");
      case UNAVAILABLE, NOT_LEADER -> new Refusal(503, "Unavailable", "nothing was done; retry");
      case OUTCOME_UNKNOWN, SESSION_EXPIRED -> outcomeUnknown();
      case PIN_LOST -> new Refusal(410, "PinLost", "this node does not hold the pin");
      case CURSOR_COMPACTED -> new Refusal(410, "CursorCompacted", "the changes have left the log");
      case CURSOR_AHEAD -> new Refusal(409, "CursorAhead", "the index is not committed");
      case WRONG_CLUSTER -> new Refusal(409, "WrongCluster", "this is another cluster");
      case UPGRADE_REQUIRED -> new Refusal(409, "UpgradeRequired", "the format level is too low");
      case ACCESS_DENIED -> Refusal.accessDenied("the operation is not allowed");
      case OK, INTERNAL, UNRECOGNIZED ->
          write ? outcomeUnknown() : new Refusal(500, "InternalError", "the node failed");
    };
  }

  private static Refusal notComplete() {
    return new Refusal(421, "Unavailable", "the bucket is not marked complete");
  }

  public static Refusal dataIsElsewhere() {
    return new Refusal(403, "InvalidObjectState", RecordTests.DATA_ELSEWHERE);
  }

  public static Refusal outcomeUnknown() {
    return new Refusal(504, "OutcomeUnknown", "the write may or may not have happened");
  }

  private static String leaderHint(Reply reply) {
    try {
      String leader = NodeAddress.parseFrom(reply.getBody()).getId();
      return leader.isEmpty() ? "; no leader is known" : "; the leader is " + leader;
    } catch (InvalidProtocolBufferException e) {
      return "";
    }
  }
}
