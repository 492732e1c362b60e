"""PgBouncer, a shaped link and helpers, on top of rig.py."""
from rig import *
import socket, threading


def own_namespaces():
    """Runs the script again in network and mount namespaces of its own, so that shaping and mounts touch nothing else."""
    if not os.environ.get("CASE_INSIDE"):
        os.environ["CASE_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    sh("ip link set lo up")


def sh(command):
    subprocess.run(command, shell=True, check=True)


class FarPostgres(Postgres):
    """In a network namespace of its own, at the end of a veth pair whose rate the kernel limits. The test's own queries use its Unix socket."""

    def __init__(self, rig, rate):
        self.host = "127.0.0.1"
        super().__init__(rig)
        self.stop(signal.SIGINT)
        holder = Process(rig, "far", ["unshare", "-n", "sleep", "3600"]).start()
        time.sleep(0.5)
        far = f"nsenter -t {holder.popen.pid} -n"
        sh(f"ip link add name near type veth peer name far netns {holder.popen.pid} && ip addr add 10.9.9.1/24 dev near && ip link set near up")
        sh(f"{far} ip addr add 10.9.9.2/24 dev far && {far} ip link set far up")
        sh(f"tc qdisc add dev near root tbf rate {rate} burst 16k latency 100ms && {far} tc qdisc add dev far root tbf rate {rate} burst 16k latency 100ms")
        with open(self.home / "pg_hba.conf", "a") as rules:
            rules.write("host all all 10.9.9.0/24 trust\n")
        self.command = [*far.split(), *self.command, "-c", "listen_addresses=10.9.9.2", "-c", f"unix_socket_directories={self.home}"]
        self.host, self.url = str(self.home), Url(self.port, "10.9.9.2").url
        self.start()
        wait_for("PostgreSQL", lambda: self.query("SELECT 1"))

    def tool(self, name, *words):
        return subprocess.run([self.bin / name, "-h", self.host, "-p", str(self.port), "-U", "ledgerview", *map(str, words)], capture_output=True, text=True)


class Url:
    def __init__(self, port, host="127.0.0.1"):
        self.url = f"jdbc:postgresql://{host}:{port}/billing?user=ledgerview"


class Bouncer(Process):
    def __init__(self, rig, pg, host="127.0.0.1", *settings):
        self.port = rig.ports(1)
        (rig.dir / "users").write_text('"ledgerview" ""\n')
        (rig.dir / "bouncer.ini").write_text("\n".join([
            "[databases]", f"billing = host={host} port={pg.port}", "[pgbouncer]", "listen_addr = 127.0.0.1", f"listen_port = {self.port}",
            "unix_socket_dir =", "auth_type = trust", f"auth_file = {rig.dir}/users", "pool_mode = transaction", *settings, ""]))
        super().__init__(rig, "bouncer", [*pg.as_user, shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", rig.dir / "bouncer.ini"])
        self.start()
        self.url = Url(self.port).url


def status(rig, database):
    return rig.cli("ledgerview", "status", "--database", database.url).stdout


def warnings(process, count=6):
    return "\n".join([line[:260] for line in process.log().splitlines() if ("WARN" in line or "ERROR" in line) and "MacAddress" not in line][-count:])
