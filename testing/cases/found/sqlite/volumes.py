"""Volumes for Ledgerview's database. Needs root (mount) and mkfs.ext4."""
import atexit, threading, random
from rig import *


class Volume:
    def __init__(self, rig):
        self.rig, self.mounts, close = rig, [], rig.close

        def close_all():
            for process in reversed(rig.processes):
                process.kill()
            for path in reversed(self.mounts):
                wait_for("umount", lambda: subprocess.run(["umount", path], capture_output=True).returncode == 0, 20)
            close()
        rig.close = close_all

    def mount(self, *words):
        Path(words[-1]).mkdir(exist_ok=True)
        subprocess.run(["mount", *map(str, words)], check=True)
        self.mounts.append(words[-1])

    def run_out(self):
        subprocess.run(["dd", "if=/dev/zero", f"of={self.pool}/filler", "bs=1M"], capture_output=True)

    def give_room(self):
        os.remove(self.pool / "filler")


class Small(Volume):
    """A file system that can be full: writes fail at once, with ENOSPC."""
    def __init__(self, rig, size="200m"):
        super().__init__(rig)
        self.path = self.pool = rig.dir / "volume"
        self.mount("-t", "tmpfs", "-o", "size=" + size, "tmpfs", self.path)


class Thin(Volume):
    """ext4 on a loop device whose storage can run out, as in review/rig.py. Writes of new blocks then fail at the sync."""
    def __init__(self, rig, size="900m"):
        super().__init__(rig)
        self.pool, self.path = rig.dir / "pool", rig.dir / "volume"
        self.mount("-t", "tmpfs", "-o", "size=" + size, "tmpfs", self.pool)
        with open(self.pool / "image", "w") as image:
            image.truncate(8 << 30)
        subprocess.run(["mkfs.ext4", "-q", "-N", "8192", "-J", "size=64", "-E", "lazy_journal_init=0,lazy_itable_init=0", self.pool / "image"],
                       check=True, env=dict(os.environ, UNIX_IO_NOZEROOUT="1"))
        self.mount("-o", "loop", self.pool / "image", self.path)

    def mount_afresh(self):
        subprocess.run(["umount", self.path], check=True)
        self.mounts.remove(self.path)
        self.mount("-o", "loop", self.pool / "image", self.path)


def load(cluster, buckets=200, keys=100, pause=0.01, record=None, names=None):
    """Puts under scattered new prefixes, until the returned event is set."""
    for n in range(buckets):
        cluster.call("create-bucket", bucket=f"bucket-{n:03}")
    stop, record = threading.Event(), record or Record()

    def run():
        with suppress(SetupFailed):
            while not stop.wait(pause):
                record.put(cluster, f"bucket-{random.randrange(buckets):03}", {f"{random.randrange(names or 1 << 64):016x}/x": random.randrange(1, 2000) for _ in range(keys)})
    stop.thread = threading.Thread(target=run, daemon=True)
    stop.thread.start()
    return stop
