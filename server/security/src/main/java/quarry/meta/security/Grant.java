package quarry.meta.security;

import java.util.List;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.Operation;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Request;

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

  private boolean isWithinBuckets(Request request) {
    Operation<?> operation = Operations.of(request);
    String bucket = operation.bucket(request);
    return switch (operation.scope(request)) {
      case NO_BUCKET -> true;
      case CALLERS_BUCKETS -> bucket.isEmpty() || BucketPatterns.allow(buckets, bucket);
      case ONE_BUCKET ->
          BucketPatterns.allow(buckets, bucket)
              && (!(request.getWrite().hasBatch() || request.getWrite().hasCopy())
                  || Writes.otherBuckets(request.getWrite())
                      .allMatch(other -> BucketPatterns.allow(buckets, other)));
      case ALL_BUCKETS -> false;
    };
  }

  /**
   * Returns the request with what its handlers must know of the caller, in place of whatever the
   * caller claimed. A stat or a list with no pin is returned as it is.
   */
  public Request identify(Request request) {
    if (request.hasWrite()) {
      Request.Builder write = request.toBuilder().setSender(name);
      if (!role.isNode() || request.getCaller().isEmpty()) {
        write.setCaller(name).setCallerKeyId(keyId).setCallerSecret(secret);
      } else if (!request.getCallerKeyId().isEmpty() && request.getCallerSecret().isEmpty()) {
        // A node of release 0.3.0 leaves out the id of the first set of adopted keys.
        write.setCallerSecret(AdoptedKeys.FIRST_ID);
      }
      if (isLimited()) {
        // Only the leader knows whether a bucket has an owner or a quota, or a blob another holder.
        write.clearCallerBuckets().addAllCallerBuckets(buckets);
      }
      return write.build();
    }
    if (request.hasAdmin() || request.hasOpenPin() || request.hasReadChanges()) {
      return limit(request.toBuilder().setCallerKeyId(keyId).setCallerSecret(secret).build());
    }
    if (isLimited() && (request.hasClosePin() || Operations.of(request).pinId(request) != 0)) {
      // The pin may be another's.
      return request.toBuilder()
          .setCallerKeyId(keyId)
          .clearCallerBuckets()
          .addAllCallerBuckets(buckets)
          .build();
    }
    return limit(request);
  }

  private Request limit(Request request) {
    return isLimited() && Operations.of(request).scope(request) == Operation.Scope.CALLERS_BUCKETS
        ? request.toBuilder().clearCallerBuckets().addAllCallerBuckets(buckets).build()
        : request;
  }
}
