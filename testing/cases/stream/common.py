"""The rig of the disks' cases, and helpers for readers of changes."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "disks"))
from rig import *

OLD = Path.cwd() / "target/release-0.4.0/quarry-meta"


def under_the_old_release(node):
    node.launcher = OLD
    return node


def cursor_now(node):
    return need("a cursor", lambda: node.call("open-pin", leaseMs=1)[1].get("cursor"))


def changes_after(node, cursor, bucket, patience=90):
    """All of the bucket's changes that the node gives, and the error that ended them, if any."""
    changes = []
    while True:
        answer = within(patience, lambda: (got := node.call("changes", cursor=cursor, bucket=bucket, objectModel=True))[0] not in (0, 503) and got)
        code, page = answer or (503, {"error": "Unavailable"})
        changes += [change for entry in page.get("entries", []) for change in entry["changes"]]
        if code != 200 or page["lastIndex"] == page["index"]:
            return changes, page.get("error")
        cursor = page["cursor"]


def trim_past(cluster, cursor, voters):
    need("trimmed logs", lambda: cluster.fill(1, pad=900) or all(v.call("changes", cursor=cursor, maxBytes=1)[0] == 410 for v in voters), 150)


def flip_bit_of(node, text):
    for file in (node.data / "log").glob("*.log"):
        if (at := file.read_bytes().find(text)) >= 0:
            with open(file, "r+b") as out:
                return os.pwrite(out.fileno(), bytes([text[0] ^ 1]), at)
    raise SetUpFailed(f"{text} is not in the log")
