package quarry.meta.gateway;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Request;

/**
 * Knows "writer" and "reader". Each name is a token, and an access key whose secret adds "-secret".
 */
final class TestCredentials implements Credentials {
  final Map<String, Predicate<Request>> holders =
      new ConcurrentHashMap<>(
          Map.of("writer", _ -> true, "reader", request -> !request.hasWrite()));
  volatile boolean openOnLoopback = true;

  @Override
  public @Nullable S3Key s3Key(String accessKey) {
    Rights rights = bearer(accessKey);
    return rights == null ? null : new S3Key(accessKey + "-secret", rights);
  }

  @Override
  public @Nullable Rights bearer(String token) {
    Predicate<Request> allowed = holders.get(token);
    return allowed == null ? null : new Held(token, allowed, holders.keySet());
  }

  @Override
  public @Nullable Rights loopbackRights() {
    return openOnLoopback ? Rights.of("loopback", _ -> true) : null;
  }

  private record Held(String keyId, Predicate<Request> allowed, Set<String> valid)
      implements Rights {
    @Override
    public boolean test(Request request) {
      return allowed.test(request);
    }

    @Override
    public boolean isRevoked() {
      return !valid.contains(keyId);
    }
  }
}
