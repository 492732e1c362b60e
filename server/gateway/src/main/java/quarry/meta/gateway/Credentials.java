package quarry.meta.gateway;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Says who a caller is and what it may do. It is asked on every request, so a revocation takes
 * effect on open connections too. Called on event loops: it must be thread-safe and never block.
 */
public interface Credentials {
  /** Accepts the requests that a caller may make. */
  interface Rights extends Predicate<Request> {
    /** The rights of a key that is never revoked. */
    static Rights of(@Nullable String keyId, Predicate<Request> allowed) {
      return new Rights() {
        @Override
        public @Nullable String keyId() {
          return keyId;
        }

        @Override
        public boolean test(Request request) {
          return allowed.test(request);
        }
      };
    }

    /** Whom requests are charged to, however the key was shown. Null if none was needed. */
    @Nullable String keyId();

    /** Whether that key id has been revoked since. Any thread may ask. */
    default boolean isRevoked() {
      return false;
    }

    /** Returns the request as the node is to get it, or throws the caller's refusal. */
    default Request admit(Request request) {
      if (!test(request)) {
        throw Refusal.accessDenied("these credentials do not allow the operation");
      }
      return request;
    }

    /** Returns the refusal of a read that was admitted, if the credential has ended since. */
    default @Nullable Reply objectionToAnswer() {
      return null;
    }
  }

  /** The secret half of an S3 key pair, and its holder's rights. */
  record S3Key(String secret, Rights rights) {
    @Override
    public String toString() {
      return "S3Key[secret hidden]";
    }
  }

  /**
   * Returns the key with this access key id, or null if this node has none.
   *
   * @throws Refusal if no node would accept the key, or if this one cannot tell yet
   */
  @Nullable S3Key s3Key(String accessKey);

  /** Returns the rights of a bearer token's holder, or null if the token is unknown. */
  @Nullable Rights bearer(String token);

  /**
   * Returns the rights of a JSON caller on this machine that shows no token, or null if it needs
   * one. Callers on other machines always need one.
   */
  @Nullable Rights loopbackRights();

  /** For a local cluster: the JSON API is open on loopback, and one S3 key pair has all rights. */
  static Credentials loopback(String s3AccessKey, String s3Secret) {
    S3Key key = new S3Key(s3Secret, Rights.of(s3AccessKey, _ -> true));
    Rights local = Rights.of("loopback", _ -> true);
    return new Credentials() {
      @Override
      public @Nullable S3Key s3Key(String accessKey) {
        return accessKey.equals(s3AccessKey) ? key : null;
      }

      @Override
      public @Nullable Rights bearer(String token) {
        return null;
      }

      @Override
      public Rights loopbackRights() {
        return local;
      }
    };
  }
}
