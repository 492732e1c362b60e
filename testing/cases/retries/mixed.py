"""Clusters of two releases, and S3 and JSON requests to them."""
import hashlib
import hmac
import sys

sys.dont_write_bytecode = True
from rig import *  # noqa: E402,F403

NEW = PRODUCT
OLD = Path.cwd() / "target" / f"release-{os.environ.get('OLD_RELEASE', '0.4.0')}" / "quarry-meta"


def on(launcher):
    def prepare(node):
        node.launcher = launcher
        (node.dir / "s3.secret").write_text(uuid.uuid4().hex)
        return node
    return prepare


def swap(node, launcher):
    node.kill(signal.SIGTERM)
    node.launcher = launcher
    node.start()
    need(f"ready {node.id}", node.ready)


def request(port, method, path, body, headers):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        link.request(method, path, body, headers)
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        link.close()


def keyed(node, idempotency_key, operation, **fields):
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": idempotency_key} if idempotency_key else {})
    return request(node.port + 1, "POST", f"/v1/{operation}", json.dumps(fields), headers)


def s3(node, method, key, body=b"", call=None, attempt=1, **more):
    """One signed request for a key of the bucket 'data', with the headers of an AWS SDK."""
    now, sha = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), lambda data: hashlib.sha256(data).hexdigest()
    headers = {name.replace("_", "-"): value for name, value in more.items()} | {
        "host": f"127.0.0.1:{node.port + 2}", "x-amz-date": now, "x-amz-content-sha256": sha(body),
        "amz-sdk-invocation-id": call or str(uuid.uuid4()), "amz-sdk-request": f"attempt={attempt}; max=3"}
    headers, path = dict(sorted(headers.items())), f"/data/{key}"
    names, scope = ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
    canonical = "\n".join([method, path, "", "".join(f"{k}:{v}\n" for k, v in headers.items()), names, sha(body)])
    secret = b"AWS4" + (node.dir / "s3.secret").read_bytes().strip()
    for part in [*scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", now, scope, sha(canonical.encode())])]:
        secret = hmac.digest(secret, part.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential=local/{scope}, SignedHeaders={names}, Signature={secret.hex()}"
    return request(node.port + 2, method, path, body, headers)


def must(answer):
    if answer[0] not in (200, 204):
        raise SetUpFailed(str(answer))
    return answer[1]
