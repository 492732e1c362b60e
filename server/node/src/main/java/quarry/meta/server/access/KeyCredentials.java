package quarry.meta.server.access;

import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.Credentials;
import quarry.meta.gateway.Credentials.Rights;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.security.AccessKeys;
import quarry.meta.security.Grant;
import quarry.meta.security.NodeSecurity;

/** HTTP and S3 callers of a node with credentials. Even those on its own machine need a key. */
record KeyCredentials(NodeSecurity security, Gatekeeper gatekeeper) implements Credentials {
  @Override
  public @Nullable S3Key s3Key(String accessKey) {
    AccessKeys.Key adopted = security.adoptedKeys().find(accessKey);
    AccessKeys.Key key = adopted != null ? adopted : security.accessKeys().find(accessKey);
    if (key == null) {
      requireHeld(accessKey);
      return null;
    } else if (!isValid(key)) {
      throw new Refusal(403, "InvalidAccessKeyId", "the access key is unknown or revoked");
    }
    return new S3Key(key.secret(), new KeyRights(key.grant(), gatekeeper));
  }

  @Override
  public @Nullable Rights bearer(String token) {
    AccessKeys.Key key = security.accessKeys().checkToken(token);
    if (key == null) {
      requireHeld(AccessKeys.accessKeyIn(token));
    }
    return key != null && isValid(key) ? new KeyRights(key.grant(), gatekeeper) : null;
  }

  /** A denial is final, so a node that cannot tell yet has the caller try again. */
  private boolean isValid(AccessKeys.Key key) {
    Reply objection = gatekeeper.objectionToCredential(key.grant());
    if (objection != null && objection.getError() == ErrorCode.UNAVAILABLE) {
      throw ReplyErrors.toRefusal(objection);
    }
    return objection == null;
  }

  /** A key of a new secret that has not reached this node may be good, and is worth a retry. */
  private void requireHeld(String accessKey) {
    String fingerprint = AccessKeys.fingerprintIn(accessKey);
    if (!fingerprint.isEmpty()
        && !security.accessKeys().fingerprints().contains(fingerprint)
        && gatekeeper.mayBeInForce(fingerprint)) {
      throw new Refusal(503, "Unavailable", "this node lacks the key's root secret; try another");
    }
  }

  @Override
  public @Nullable Rights loopbackRights() {
    return null;
  }

  private record KeyRights(Grant grant, Gatekeeper gatekeeper) implements Rights {
    @Override
    public String keyId() {
      return grant.keyId();
    }

    @Override
    public boolean isRevoked() {
      return gatekeeper.isRevoked(grant.keyId());
    }

    @Override
    public boolean test(Request request) {
      return grant.permits(request);
    }

    @Override
    public Request admit(Request request) {
      Reply objection = gatekeeper.objectionTo(request, grant, true);
      if (objection != null) {
        throw ReplyErrors.toRefusal(request, objection);
      }
      return grant.identify(request);
    }

    @Override
    public @Nullable Reply objectionToAnswer() {
      return gatekeeper.objectionToCredential(grant);
    }
  }
}
