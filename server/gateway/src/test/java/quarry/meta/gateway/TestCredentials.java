package quarry.meta.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows "writer" and "reader". Each name is a token, and an access key whose secret adds "-secret".
 */
final class TestCredentials implements Credentials {
  final Map<String, Rights> holders =
      new ConcurrentHashMap<>(
          Map.of("writer", Rights.ALL, "reader", request -> !request.hasWrite()));
  volatile boolean openOnLoopback = true;

  @Override
  public @Nullable S3Key s3Key(String accessKey) {
    Rights rights = holders.get(accessKey);
    return rights == null ? null : new S3Key(accessKey + "-secret", rights);
  }

  @Override
  public @Nullable Rights bearer(String token) {
    return holders.get(token);
  }

  @Override
  public @Nullable Rights loopbackRights() {
    return openOnLoopback ? Rights.ALL : null;
  }
}
