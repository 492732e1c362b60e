package quarry.meta.server.access;

import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.Credentials;
import quarry.meta.security.AccessKeys;
import quarry.meta.security.NodeSecurity;

/** HTTP and S3 callers of a node with credentials. Even those on its own machine need a key. */
record KeyCredentials(NodeSecurity security) implements Credentials {
  @Override
  public @Nullable S3Key s3Key(String accessKey) {
    AccessKeys.Key key = security.findKey(accessKey);
    return key == null ? null : new S3Key(key.secret(), key.role()::permits);
  }

  @Override
  public @Nullable Rights bearer(String token) {
    AccessKeys.Key key = security.checkToken(token);
    return key == null ? null : key.role()::permits;
  }

  @Override
  public @Nullable Rights loopbackRights() {
    return null;
  }
}
