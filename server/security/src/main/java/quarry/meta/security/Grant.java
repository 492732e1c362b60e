package quarry.meta.security;

import java.util.List;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/**
 * What one credential may ask, whether it is shown as a certificate or as an access key.
 *
 * @param buckets the {@link BucketPatterns} that limit it; empty for every bucket
 * @param secret for an access key, the fingerprint of the root secret that it derives from, or the
 *     {@link AdoptedKeys#id} of its set
 */
public record Grant(String name, Role role, String keyId, List<String> buckets, String secret) {
  public boolean isLimited() {
    return !buckets.isEmpty();
  }

  public boolean permits(Request request) {
    return role.permits(request) && (buckets.isEmpty() || isWithinBuckets(request));
  }

  /** An operation that is not listed here is closed to a limited credential. */
  private boolean isWithinBuckets(Request request) {
    return switch (request.getOperationCase()) {
      case STAT -> allows(request.getStat().getBucket());
      case STAT_MANY -> allows(request.getStatMany().getBucket());
      case STAT_BUCKET -> allows(request.getStatBucket().getBucket());
      case LIST_OBJECTS -> allows(request.getListObjects().getBucket());
      case WRITE -> isOfSession(request.getWrite()) || allows(request.getWrite().getBucket());
      case READ_CHANGES -> !request.getReadChanges().getFullEntries();
      case CLOSE_PIN, READ_INDEX, GET_STATUS, DISCOVER, OPERATION_NOT_SET -> true;
      default -> spansBuckets(request);
    };
  }

  private static boolean isOfSession(Write write) {
    return write.hasOpenSession() || write.hasCloseSession();
  }

  private boolean allows(String bucket) {
    return BucketPatterns.allow(buckets, bucket);
  }

  /** These are answered with only the buckets in {@code caller_buckets}. */
  private static boolean spansBuckets(Request request) {
    return switch (request.getOperationCase()) {
      case LIST_BUCKETS, OPEN_PIN, SCAN, READ_CHANGES -> true;
      default -> false;
    };
  }

  /**
   * Returns the request with what its handlers must know of the caller, in place of whatever the
   * caller claimed. A stat or a list is returned as it is.
   */
  public Request identify(Request request) {
    if (request.hasWrite()) {
      Request.Builder write = request.toBuilder().setSender(name);
      if (!role.isNode() || request.getCaller().isEmpty()) {
        // Release 0.2.0 neither sends nor accepts the first set's id, so it is left to be inferred.
        boolean isFirstSet = secret.equals(AdoptedKeys.FIRST_ID);
        write.setCaller(name).setCallerKeyId(keyId).setCallerSecret(isFirstSet ? "" : secret);
      } else if (!request.getCallerKeyId().isEmpty() && request.getCallerSecret().isEmpty()) {
        write.setCallerSecret(AdoptedKeys.FIRST_ID);
      }
      return write.build();
    }
    if (request.hasAdmin() || request.hasOpenPin()) {
      return limit(request.toBuilder().setCallerKeyId(keyId).setCallerSecret(secret).build());
    }
    return limit(request);
  }

  private Request limit(Request request) {
    return isLimited() && (spansBuckets(request) || request.hasGetStatus())
        ? request.toBuilder().clearCallerBuckets().addAllCallerBuckets(buckets).build()
        : request;
  }
}
