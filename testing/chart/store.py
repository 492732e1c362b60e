"""Runs SeaweedFS beside the pods. It ends with the rehearsal's process namespace."""
import json
import os
import subprocess

# The client's retries wait for the server, and may find the bucket that an earlier attempt made.
CREATE_BUCKET = """
import boto3, contextlib, sys
s3 = boto3.client("s3")
with contextlib.suppress(s3.exceptions.BucketAlreadyExists, s3.exceptions.BucketAlreadyOwnedByYou):
    s3.create_bucket(Bucket=sys.argv[1])
"""


def start(folder, address, bucket):
    """Creates a bucket, and points this process at it. Returns a folder with those settings, for a Secret."""
    settings = {"AWS_ENDPOINT_URL": f"http://{address}:8333", "AWS_REGION": "us-east-1",
                "AWS_ACCESS_KEY_ID": "AKIAVAULT", "AWS_SECRET_ACCESS_KEY": "for-tests-only",
                "AWS_EC2_METADATA_DISABLED": "true"}
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            del os.environ[name]
    (folder / "settings").mkdir(parents=True)
    for name, value in settings.items():
        (folder / "settings" / name).write_text(value)
    keys = {"accessKey": settings["AWS_ACCESS_KEY_ID"], "secretKey": settings["AWS_SECRET_ACCESS_KEY"]}
    identity = {"name": "operator", "actions": ["Admin"], "credentials": [keys]}
    (folder / "identities.json").write_text(json.dumps({"identities": [identity]}))

    tools = os.path.realpath(os.environ["S3_TOOLS"])
    options = (f"server -dir=. -ip={address} -master.telemetry=false -master.volumeSizeLimitMB=16"
               " -volume.max=32 -filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock"
               " -s3.port.iceberg=0 -s3.config=identities.json")
    # Servers name sockets in /tmp after their ports, and would meet there across network namespaces.
    own_tmp = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", "/tmp", "--bind", folder, folder,
               "--ro-bind", tools, tools, "--chdir", folder]
    with folder.with_suffix(".log").open("w") as log:
        subprocess.Popen([*own_tmp, f"{tools}/bin/weed", *options.split()], stdout=log, stderr=log)
    os.environ.update(settings)
    patient = os.environ | {"AWS_RETRY_MODE": "standard", "AWS_MAX_ATTEMPTS": "20"}
    subprocess.run([f"{tools}/bin/python", "-c", CREATE_BUCKET, bucket], env=patient, check=True)
    return folder / "settings"
