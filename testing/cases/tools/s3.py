"""A listener's S3 port, for signed requests and for real tools."""
import hashlib, hmac
from urllib.parse import quote
from common import *


class Endpoint:
    """Starts a voter and a listener, and makes the bucket 'data'."""

    def __init__(self, rig):
        self.rig, self.secret, self.cluster = rig, uuid.uuid4().hex, Cluster(rig)
        (self.cluster.listeners[0].home / "s3.secret").write_text(self.secret)
        self.cluster.start("--create").call("create-bucket", bucket="data")
        self.host = f"127.0.0.1:{self.cluster.listeners[0].port + 2}"

    def send(self, method, key, body=b"", more={}):
        now, sha = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), lambda data: hashlib.sha256(data).hexdigest()
        headers = dict(sorted((more | {"host": self.host, "x-amz-date": now, "x-amz-content-sha256": sha(body)}).items()))
        path, names, scope = f"/data/{quote(key)}", ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        canonical = "\n".join([method, path, "", "".join(f"{k}:{v}\n" for k, v in headers.items()), names, sha(body)])
        signature = b"AWS4" + self.secret.encode()
        for part in [*scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", now, scope, sha(canonical.encode())])]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential=local/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        link = http.client.HTTPConnection(self.host, timeout=20)
        try:
            link.request(method, path, body, headers)
            reply = link.getresponse()
            return reply.status, reply.read()
        finally:
            link.close()

    def put(self, key, body):
        if (answer := self.send("PUT", key, body))[0] != 200:
            raise SetupFailed(f"a put of {key} gave {answer}")

    def tool(self, program, *words):
        env = {"PATH": os.environ["PATH"], "HOME": str(self.rig.dir), "AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": self.secret,
               "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}
        return subprocess.run([program, "--endpoint-url", f"http://{self.host}", *words], env=env, capture_output=True, text=True, timeout=60)
