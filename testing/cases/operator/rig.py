"""Starts quarry-meta's own programs as separate processes, and keeps a record of writes to judge bills by."""
import base64, calendar, getpass, glob, http.client, json, os, pwd, shutil, signal, sqlite3, struct, subprocess, sys, tempfile, time, traceback, uuid
from contextlib import suppress
from pathlib import Path

PRODUCT = str(Path.cwd() / "quarry-meta")
BASE = int(os.environ.get("CASE_PORT", 19000))
CONTROL = "--control" in sys.argv
SMALL = "-Xmx256m -XX:-UseG1GC -XX:-UseParallelGC -XX:+UseSerialGC -XX:-AlwaysPreTouch -XX:-UseTransparentHugePages -XX:TieredStopAtLevel=1"
MIB = 1 << 20
GB = 10 ** 9
HOUR = 3_600_000
DAY = 24 * HOUR

# Shifts one process's wall clock by the nanoseconds in the file $CASE_CLOCK, and its monotonic clocks by the second number there. Timed waits are shifted back.
CLOCK_C = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define G 1000000000LL
static int64_t none[2]; static volatile int64_t *offset = none;
__attribute__((constructor)) static void start(void) {
  int fd = getenv("CASE_CLOCK") ? open(getenv("CASE_CLOCK"), O_RDONLY) : -1;
  if (fd >= 0) offset = mmap(0, 16, PROT_READ, MAP_SHARED, fd, 0), close(fd);
}
static struct timespec shift(struct timespec t, int64_t by) {
  t.tv_sec += by / G, t.tv_nsec += by % G;
  if (t.tv_nsec < 0) t.tv_nsec += G, t.tv_sec--;
  if (t.tv_nsec >= G) t.tv_nsec -= G, t.tv_sec++;
  return t;
}
#define BACK(t) struct timespec back = shift(*t, t->tv_sec < G ? -offset[1] : -*offset)
int clock_gettime(clockid_t id, struct timespec *t) {
  REAL(clock_gettime); int r = real(id, t);
  if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) *t = shift(*t, *offset);
  if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_BOOTTIME) *t = shift(*t, offset[1]);
  return r;
}
int gettimeofday(struct timeval *v, void *z) {
  struct timespec t; clock_gettime(CLOCK_REALTIME, &t); v->tv_sec = t.tv_sec, v->tv_usec = t.tv_nsec / 1000; return 0;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) { REAL(pthread_cond_timedwait); BACK(t); return real(c, m, &back); }
int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t id, const struct timespec *t) { REAL(pthread_cond_clockwait); BACK(t); return real(c, m, id, &back); }
int sem_timedwait(sem_t *s, const struct timespec *t) { REAL(sem_timedwait); BACK(t); return real(s, &back); }
"""


class SetupFailed(Exception):
    pass


def say(*words):
    print(*words, flush=True)


def brief(done):
    lines = [line for line in (done.stdout + done.stderr).splitlines() if "MacAddressUtil" not in line]
    return f"exit {done.returncode}: " + " / ".join(lines)[-400:]


def wait_for(what, probe, seconds=90):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := probe():
            return result
        time.sleep(0.1)
    raise SetupFailed(f"no {what} within {seconds} s")


def utc_ms(year, month, day, hour=0, minute=0, second=0):
    return calendar.timegm((year, month, day, hour, minute, second)) * 1000


def iso(ms):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ms // 1000)) + f".{ms % 1000:03}Z"


class Process:
    def __init__(self, rig, name, command, env=None):
        self.rig, self.name, self.command, self.env, self.popen = rig, name, command, env or {}, None
        rig.processes.append(self)

    def start(self, *extra):
        with open(self.rig.dir / f"{self.name}.log", "ab") as log:
            self.popen = subprocess.Popen([*map(str, self.command), *map(str, extra)], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                          cwd=self.rig.dir, env=self.rig.env | self.env)
        return self

    def alive(self):
        return self.popen is not None and self.popen.poll() is None

    def send(self, number):
        if self.alive():
            self.popen.send_signal(number)

    def stop(self, number=signal.SIGTERM):
        if self.alive():
            self.send(number)
            self.send(signal.SIGCONT)
            try:
                self.popen.wait(20)
            except subprocess.TimeoutExpired:
                self.popen.kill()
                self.popen.wait()

    def kill(self):
        self.stop(signal.SIGKILL)

    def log(self):
        return (self.rig.dir / f"{self.name}.log").read_text(errors="replace")


class Node(Process):
    def __init__(self, cluster, name, port):
        self.cluster, self.id, self.port, self.address = cluster, name, port, f"127.0.0.1:{port}"
        self.home = cluster.rig.dir / cluster.name / name
        self.config, self.data = self.home / "node.json", self.home / "data"
        super().__init__(cluster.rig, f"{cluster.name}-{name}", [cluster.product, "node", "--config", self.config], cluster.rig.clock_env(f"{cluster.name}-{name}"))

    def configure(self, role, retention):
        self.home.mkdir(parents=True, exist_ok=True)
        self.config.write_text(json.dumps({
            "version": 1, "id": self.id, "role": role, "clusterId": self.cluster.id, "listen": self.address, "advertise": self.address,
            "dataDir": str(self.data), "voters": [{"id": v.id, "address": v.address} for v in self.cluster.voters],
            "tuning": {"logRetentionBytes": retention} if retention else {}}))

    def http(self, method, path, body=None, timeout=10, headers={}):
        link = http.client.HTTPConnection("127.0.0.1", self.port + 1, timeout=timeout)
        try:
            link.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"} | headers)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as e:
            return 0, {"error": repr(e)}
        finally:
            link.close()

    def status(self):
        return self.http("GET", "/v1/status", timeout=2)[1]

    def call(self, operation, **body):
        """For a case's set-up, whose parts are always new. Releases before 0.6.0 give no birth token."""
        if operation == "put-part" and "location" in body:
            code, reply = self.http("POST", "/v1/birth-token", {"clusterId": self.cluster.id})
            body |= {"birthToken": reply["birthToken"]} if code == 200 else {}
        for _ in range(100):
            code, reply = self.http("POST", "/v1/" + operation, body or {"clusterId": self.cluster.id})
            if code != 503:
                break
            time.sleep(0.1)
        if code != 200:
            raise SetupFailed(f"{operation} at {self.id}: {code} {reply}")
        return reply

    def power_off(self):
        """Stops it, and drops what it keeps on tmpfs, as a reboot does."""
        self.stop()
        for file in glob.glob(f"/dev/shm/quarry-meta-{getpass.getuser()}/{self.cluster.id}.{self.id}*"):
            os.unlink(file)

    def ready(self):
        wait_for(f"ready {self.name}", lambda: self.status().get("ready"))


class Cluster:
    """Without TLS, on loopback. A retention of None leaves the default."""

    def __init__(self, rig, name="cluster", voters=1, listeners=1, retention=None, product=PRODUCT):
        self.rig, self.name, self.id, self.product, self.retention = rig, name, str(uuid.uuid4()), product, retention
        rig.clusters.append(self)
        self.voters = [Node(self, f"voter-{n + 1}", rig.ports(3)) for n in range(voters)]
        self.listeners = []
        for voter in self.voters:
            voter.configure("VOTER", retention)
        for _ in range(listeners):
            self.add_listener()
        self.seeds = ",".join(v.address for v in self.voters)
        self.call = self.voters[0].call

    def add_listener(self):
        self.listeners.append(Node(self, f"listener-{len(self.listeners) + 1}", self.rig.ports(3)))
        self.listeners[-1].configure("LISTENER", self.retention)
        return self.listeners[-1]

    def nodes(self):
        return self.voters + self.listeners

    def start(self, *voter_options):
        for node in self.nodes():
            node.start(*(voter_options if node in self.voters else ()))
        for node in self.nodes():
            node.ready()
        return self

    def stop(self):
        for node in self.nodes():
            node.kill()

    def leader(self):
        return next((voter for voter in self.voters if voter.alive() and voter.status().get("role", "").lower() == "leader"), None)

    def time_ms(self):
        return self.voters[0].status()["logTimeMs"]


class Sqlite:
    def __init__(self, rig, name="views.db"):
        self.url = str(rig.dir / name)

    def query(self, sql):
        """None while the database or the table is missing."""
        try:
            link = sqlite3.connect(f"file:{self.url}?mode=rw", uri=True, timeout=10)
            try:
                with link:
                    return link.execute(sql).fetchall()
            finally:
                link.close()
        except sqlite3.OperationalError:
            return None


class Postgres(Process):
    """A throwaway server. Under root it runs as the user postgres or nobody."""

    def __init__(self, rig, name="postgres", *settings, home=None):
        found = sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb")) or [shutil.which("initdb")]
        if not found[-1]:
            raise SetupFailed("needs PostgreSQL's programs")
        self.bin, self.port, self.home = Path(found[-1]).parent, rig.ports(1), home or rig.dir / name
        self.home.mkdir(mode=0o700)
        self.as_user = []
        if os.geteuid() == 0:
            user = next(p for n in ("postgres", "nobody") for p in pwd.getpwall() if p.pw_name == n)
            os.chown(self.home, user.pw_uid, user.pw_gid)
            self.as_user = ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
        subprocess.run([*self.as_user, self.bin / "initdb", "-N", "-k", "-A", "trust", "-U", "ledgerview", "-E", "UTF8", "--locale=C", self.home],
                       check=True, capture_output=True, cwd="/")
        options = [word for s in ("listen_addresses=127.0.0.1", "unix_socket_directories=", *settings) for word in ("-c", s)]
        super().__init__(rig, name, [*self.as_user, self.bin / "postgres", "-D", self.home, "-p", self.port, *options])
        self.start()
        wait_for("PostgreSQL", lambda: self.query("SELECT 1", "postgres"))
        self.tool("createdb", "billing")
        self.url = self.url_of("billing")

    def url_of(self, database):
        return f"jdbc:postgresql://127.0.0.1:{self.port}/{database}?user=ledgerview"

    def tool(self, name, *words):
        return subprocess.run([self.bin / name, "-h", "127.0.0.1", "-p", str(self.port), "-U", "ledgerview", *map(str, words)], capture_output=True, text=True)

    def query(self, sql, database="billing"):
        done = self.tool("psql", "-XAtq", "-F", "\t", "-d", database, "-c", sql)
        cell = lambda text: int(text) if text.lstrip("-").isdigit() else text
        return None if done.returncode else [tuple(map(cell, line.split("\t"))) for line in done.stdout.splitlines()]

    def kill(self):
        self.stop(signal.SIGQUIT)


class Rig:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="case-"))
        self.dir.chmod(0o755)
        self.processes, self.clusters, self.next_port, self.clock, self.offset_ms = [], [], BASE, None, 0
        self.errors, self.passed_ms = {}, 0
        self.env = {k: v for k, v in os.environ.items() if k not in ("QUARRY_META_SEEDS", "QUARRY_META_CREDENTIALS", "QUARRY_META_DATABASE")}
        self.env["QUARRY_META_JAVA_OPTS"] = f"{SMALL} -Djava.io.tmpdir={self.dir}"

    def ports(self, count):
        self.next_port += count
        return self.next_port - count

    def set_clock(self, now_ms):
        """Sets the wall clock of the processes that are made after its first call."""
        if not self.clock:
            subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-w", "-x", "c", "-", "-o", self.dir / "clock.so", "-ldl"], input=CLOCK_C, text=True, check=True)
            self.clock = True
        self.offset_ms = now_ms - int(time.time() * 1000)
        self.write_clocks()

    def pass_time(self, now_ms):
        """Lets time really pass: the monotonic clocks move too, so no wall clock makes a step."""
        self.passed_ms += now_ms - self.now_ms()
        self.set_clock(now_ms)

    def set_error(self, error_ms, *processes):
        """Makes these nodes' wall clocks wrong by so much."""
        self.errors.update({process.name: error_ms for process in processes})
        self.write_clocks()

    def write_clocks(self):
        for name, error_ms in self.errors.items():
            file = os.open(self.dir / f"{name}.clock", os.O_WRONLY | os.O_CREAT)
            os.write(file, struct.pack("qq", (self.offset_ms + error_ms) * 10 ** 6, self.passed_ms * 10 ** 6))
            os.close(file)

    def now_ms(self):
        return int(time.time() * 1000) + self.offset_ms

    def clock_env(self, name="true"):
        if not self.clock:
            return {}
        if name not in self.errors:
            self.errors[name] = 0
            self.write_clocks()
        return {"LD_PRELOAD": str(self.dir / "clock.so"), "CASE_CLOCK": str(self.dir / f"{name}.clock")}

    def mirror(self, cluster, database, *options, name="mirror", product=PRODUCT):
        return Process(self, name, [product, "ledgerview", "run", "--seeds", cluster.seeds, "--database", database.url, *options], self.clock_env()).start()

    def archiver(self, cluster, folder, *options, name="archiver", product=PRODUCT):
        return Process(self, name, [product, "archive", folder, "--seeds", cluster.seeds, *options], self.clock_env()).start()

    def cli(self, *words, check=False, product=PRODUCT):
        done = subprocess.run([product, *map(str, words)], capture_output=True, text=True, cwd=self.dir, env=self.env | self.clock_env(), timeout=150)
        if check and done.returncode:
            raise SetupFailed(f"{words} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done

    def bill(self, database, month, *options):
        """The exit code, and the JSON: a bill or a refusal."""
        done = self.cli("ledgerview", "bill", "--database", database.url, "--month", month, "--json", *options)
        return done.returncode, json.loads(done.stdout or "{}")

    def close(self):
        for process in reversed(self.processes):
            process.kill()
        for cluster in self.clusters:
            for mark in glob.glob(f"/dev/shm/quarry-meta-{getpass.getuser()}/{cluster.id}.*"):
                with suppress(OSError):
                    os.unlink(mark)
        if os.environ.get("CASE_KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


class Record:
    """The caller's own record of acknowledged puts, each with the log's time from its reply."""

    def __init__(self):
        self.steps, self.sizes = [], {}

    def put(self, cluster, bucket, sizes, **fields):
        reply = cluster.call("batch", bucket=bucket, ops=[{"op": "put", "key": k, "size": s, "etag": "e", **fields} for k, s in sizes.items()])
        self.steps.append((reply["modifiedMs"], bucket, sum(s - self.sizes.get((bucket, k), 0) for k, s in sizes.items())))
        self.sizes.update({(bucket, k): s for k, s in sizes.items()})
        return reply

    def byte_ms(self, start, end, bucket=None):
        return sum(change * max(0, end - max(at, start)) for at, b, change in self.steps if bucket in (None, b))


def index_of(database, view):
    rows = database.query(f"SELECT applied_index FROM view_progress WHERE view_name = '{view}'")
    return rows[0][0] if rows else 0


def caught_up(cluster, database, *views, seconds=90):
    index = cluster.call("read-index")["index"]
    for view in views or ("bucket_usage", "usage_periods"):
        wait_for(f"{view} at index {index}", lambda: index_of(database, view) >= index, seconds)


def cut_log(cluster, bucket="filler"):
    """Writes empty objects until every entry so far has left each running node's log. The retention must be small."""
    passed = cluster.call("read-index")["index"]
    cluster.voters[0].http("POST", "/v1/create-bucket", {"bucket": bucket})
    probe = {"afterIndex": passed, "trustIndex": True, "objectModel": True, "maxBytes": 1}
    for _ in range(400):
        if all(node.http("POST", "/v1/changes", probe)[0] == 410 for node in cluster.nodes() if node.alive()):
            return
        cluster.call("batch", bucket=bucket, ops=[
            {"op": "put", "key": f"k{n}", "size": 0, "etag": "e", "location": base64.b64encode(os.urandom(1000)).decode()} for n in range(100)])
        time.sleep(0.15)
    raise SetupFailed("the log was not cut")


def main(case):
    """`case(rig)` returns whether the promise held, and a line that says what was expected and what came."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        held, line = case(rig)
        code = 0 if held else 1
    except Exception as e:
        traceback.print_exc()
        code, line = 2, f"set-up failed: {e}"
    finally:
        rig.close()
    say(("HELD: ", "BUG: ", "")[code] + line)
    sys.exit(code)
