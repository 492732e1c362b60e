"""A real ext4 on a loop device whose sectors can go bad, and whose write cache can lose power (disk.c). Needs root, cc and /dev/fuse."""
import atexit, os, re, subprocess, time
import rig


def sh(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


class Disk:
    def __init__(self, cluster, name, size=4 << 30):
        self.cluster, program = cluster, cluster.dir + "/disk"
        if not os.path.exists(program):
            sh("cc", "-O2", "-o", program, rig.HERE + "/disk.c", "-lpthread")
        self.image, self.path = "%s/%s.img" % (cluster.dir, name), "%s/%s.mnt" % (cluster.dir, name)
        open(self.image, "w").close()
        os.mkdir(self.path)
        self.process = subprocess.Popen([program, self.image, str(size)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        if not self.process.stdout.readline():
            raise rig.SetupFailed("cannot mount FUSE")
        atexit.register(self.close)
        sh("mkfs.ext4", "-q", "-F", "-b", "4096", "-m", "0", "-J", "size=16", "-N", "8192", "-E", "nodiscard,lazy_itable_init=0,packed_meta_blocks=1", self.image)
        self.mount()

    def mount(self):
        sh("mount", "-t", "ext4", "-o", "loop", self.image, self.path)

    def say(self, line):
        print(line, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())

    def spoil(self, file, offset):
        """Makes the sector under this byte unreadable, and has the page cache forget the file."""
        fd = os.open(file, os.O_RDONLY)
        os.fsync(fd)
        for first, last, at in re.findall(r"^\s*\d+:\s*(\d+)\.\.\s*(\d+):\s*(\d+)", sh("filefrag", "-v", file), re.M):
            if int(first) <= offset // 4096 <= int(last):
                self.say("bad %d" % (int(at) + offset // 4096 - int(first)))
                os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
                return os.close(fd)
        raise rig.SetupFailed("no such block")

    def reboot(self):
        """After a cut, and the node's death."""
        sh("umount", self.path)
        time.sleep(0.1)
        self.say("on")
        subprocess.run(["e2fsck", "-p", self.image], capture_output=True)  # As a boot does.
        self.mount()

    def close(self):
        for node in self.cluster.nodes:
            node.kill()
        subprocess.run(["umount", self.path])
        time.sleep(0.2)
        self.process.stdin.close()
        self.process.wait()
