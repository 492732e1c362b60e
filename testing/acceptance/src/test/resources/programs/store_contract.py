"""The Python side of StoreContractTest. The first argument names a function, and the rest are its own."""

import io
import json
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from botocore.exceptions import ClientError

from proxy_jobs import BUCKET, answerer, await_answerers, client, direct, headers

ONCE = {"retries": {"total_max_attempts": 1}, "s3": {"addressing_style": "path"}, "read_timeout": 180}
PROXIED, DIRECT = client(**ONCE), direct(**ONCE)
OF_THE_REPLY = ("date", "x-amz-request-id", "x-amz-id-2", "x-quarry-", "x-amz-bucket-region")


def ask(call, **request):
    try:
        return call(**{"Bucket": BUCKET} | request)
    except ClientError as error:
        return error.response


def status(call, **request):
    return ask(call, **request)["ResponseMetadata"]["HTTPStatusCode"]


def described(response):
    return {name: value for name, value in headers(response).items() if not name.startswith(OF_THE_REPLY)}


def from_listener(call):
    return await_answerers({"listener-1", "listener-2"}, call)


def seen(s3, prefix, keys):
    listed = [each["Key"] for each in ask(s3.list_objects_v2, Prefix=prefix).get("Contents", [])]
    return listed, [(status(s3.head_object, Key=key), status(s3.get_object, Key=key)) for key in keys]


def report(prefix, *keys):
    from_listener(lambda: PROXIED.list_objects_v2(Bucket=BUCKET, Prefix=prefix))
    assert seen(PROXIED, prefix, keys) == seen(DIRECT, prefix, keys)
    print(*seen(PROXIED, prefix, keys))


def same_answers():
    large = random.Random(1).randbytes(20 << 20)
    kinds = {"plain": {}, "cold é+ %": {"StorageClass": "STANDARD_IA"}, "folder/empty": {"Body": b""},
             "described": {"ContentType": "text/csv", "CacheControl": "no-store", "ContentEncoding": "gzip",
                           "ContentDisposition": "inline", "Metadata": {"schema": "7"}}}
    for name, fields in kinds.items():
        PROXIED.put_object(**{"Bucket": BUCKET, "Key": "same/" + name, "Body": b"data"} | fields)
    PROXIED.upload_fileobj(io.BytesIO(large), BUCKET, "same/large")
    PROXIED.copy({"Bucket": BUCKET, "Key": "same/large"}, BUCKET, "same/copied")
    read = io.BytesIO()
    PROXIED.download_fileobj(BUCKET, "same/copied", read)
    assert read.getvalue() == large
    for key in ("same/" + name for name in [*kinds, "large", "copied"]):
        head = from_listener(lambda: PROXIED.head_object(Bucket=BUCKET, Key=key))
        assert described(head) == described(DIRECT.head_object(Bucket=BUCKET, Key=key)), key
        assert described(head) == described(DIRECT.get_object(Bucket=BUCKET, Key=key)), key
    query = {"Bucket": BUCKET, "Prefix": "same/", "Delimiter": "/"}
    ours, stores = from_listener(lambda: PROXIED.list_objects_v2(**query)), DIRECT.list_objects_v2(**query)
    assert described(ours) == described(stores)
    del ours["ResponseMetadata"], stores["ResponseMetadata"]
    assert ours == stores
    print(ours["KeyCount"], "entries")


def delete_old_versions():
    global BUCKET
    BUCKET += "-versions"
    PROXIED.create_bucket(Bucket=BUCKET)
    PROXIED.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
    old, current = (PROXIED.put_object(Bucket=BUCKET, Key="pruned", Body=body)["VersionId"]
                    for body in (b"1", b"22"))
    assert PROXIED.head_object(Bucket=BUCKET, Key="pruned", VersionId=old)["ContentLength"] == 1
    print(*(status(PROXIED.delete_object, Key="pruned", VersionId=each) for each in ("old", old)))
    PROXIED.put_object(Bucket=BUCKET, Key="hidden", Body=b"1")
    PROXIED.delete_object(Bucket=BUCKET, Key="hidden")
    PROXIED.put_object(Bucket=BUCKET, Key="undeleted", Body=b"1")
    marker = PROXIED.delete_object(Bucket=BUCKET, Key="undeleted")["VersionId"]
    PROXIED.delete_object(Bucket=BUCKET, Key="undeleted", VersionId=marker)
    head = from_listener(lambda: PROXIED.head_object(Bucket=BUCKET, Key="pruned"))
    assert head["VersionId"] == current
    assert described(head) == described(DIRECT.head_object(Bucket=BUCKET, Key="pruned"))
    report("", "pruned", "hidden", "undeleted")


def list_versions():
    page = PROXIED.list_object_versions(Bucket=BUCKET + "-versions")
    print(*([each["Key"] for each in page[kind]] for kind in ("Versions", "DeleteMarkers")))


def expire():
    rule = {"Status": "Enabled", "Filter": {"Prefix": "tmp/"}, "Expiration": {"Days": 1}}
    print(status(PROXIED.put_bucket_lifecycle_configuration, LifecycleConfiguration={"Rules": [rule]}))
    PROXIED.put_object(Bucket=BUCKET, Key="tmp/part-0", Body=b"x" * 5000)
    report("tmp/", "tmp/part-0")


def deny_reads():
    deny = {"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::lake/*"}
    print(status(PROXIED.put_bucket_policy, Policy=json.dumps({"Statement": [deny]})),
          status(PROXIED.put_bucket_acl, ACL="private"),
          status(PROXIED.put_object_acl, Key="top", ACL="private"))
    report("top", "top")


def fill(bucket):
    PROXIED.create_bucket(Bucket=bucket)
    for key in "abc":
        PROXIED.put_object(Bucket=bucket, Key=key, Body=b"x")


def page_through(bucket):
    for page in PROXIED.get_paginator("list_objects_v2").paginate(Bucket=bucket, MaxKeys=1):
        print(page["Contents"][0]["Key"], answerer(headers(page)))


def list_as_trino():
    from_listener(lambda: PROXIED.list_objects_v2(Bucket=BUCKET))
    pages = [ask(PROXIED.list_objects_v2, OptionalObjectAttributes=["RestoreStatus"]) for _ in range(20)]
    print(*{answerer(headers(page)).split("-")[0] for page in pages})


def list_slowly(bucket, port):
    """A stand-in for the store takes 70 s over both kinds of listing."""
    class Store(BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(70)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")

    server = ThreadingHTTPServer(("127.0.0.1", int(port)), Store)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    calls = [PROXIED.list_objects, PROXIED.list_objects_v2]
    with ThreadPoolExecutor() as pool:
        print(*pool.map(lambda call: status(call, Bucket=bucket), calls))


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
