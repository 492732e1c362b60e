"""Run from a built checkout's root. --old uses the connector of 0.4.0, from the folder $OLD_CONNECTOR."""
import sys
from pathlib import Path
sys.path.insert(0, str(Path.cwd() / "testing/cases/proxy"))
from site_rig import *


def job_of(site, name="job", old="--old" in sys.argv, **more):
    plain = site.java
    if old:
        site.java = lambda **k: [w.replace(f"{ROOT}/hadoop/target/dist", os.environ["OLD_CONNECTOR"]) for w in plain(**k)]
    try:
        return Job(site, name, spark=os.environ.get("SPARK", "3.5"), **more)
    finally:
        site.java = plain
