"""A cluster that `init` made. Each node and client runs on its own copy of its folder, as on separate machines."""
import ssl
from rig import *


class Machine(Process):
    def __init__(self, site, name, port, credential=None):
        self.site, self.id, self.port, self.address, self.credential = site, name, port, f"127.0.0.1:{port}", credential or name
        self.etc, self.data = site.home / f"etc-{name}", site.home / f"etc-{name}" / "data"
        shutil.copytree(site.folder / self.credential, self.etc)
        words = ["node", "--config", self.etc / "node.json"] if not credential else [
            "listener", "--credentials", self.etc, "--seeds", site.seeds, "--data-dir", self.data, "--listen", self.address, "--id", name]
        super().__init__(site.rig, f"{site.name}-{name}", [PRODUCT, *words], site.rig.clock_env())
        site.copies.append((self.credential, self.etc))

    def http(self, method, path, body=None, token=None, timeout=10, headers={}):
        link = http.client.HTTPSConnection("127.0.0.1", self.port + 1, timeout=timeout, context=ssl._create_unverified_context())
        try:
            link.request(method, path, body and json.dumps(body),
                         {"Content-Type": "application/json", "Authorization": "Bearer " + (token or self.site.token("admin"))} | headers)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as e:
            return 0, {"error": repr(e)}
        finally:
            link.close()

    def status(self):
        return self.http("GET", "/v1/status", timeout=2)[1]

    def ready(self, seconds=60):
        wait_for(f"ready {self.name}", lambda: self.status().get("ready"), seconds)
        return self


class Site:
    def __init__(self, rig, name="site", voters=1, listeners=0):
        self.rig, self.name, self.home, self.copies = rig, name, rig.dir / name, []
        self.folder = self.home / "cluster"
        ports = [rig.ports(3) for _ in range(voters)]
        self.seeds = ",".join(f"127.0.0.1:{port}" for port in ports)
        self.id = json.loads(rig.cli("init", self.folder, "--voters", self.seeds, "--json", check=True).stdout)["clusterId"]
        rig.clusters.append(self)
        self.voters = [Machine(self, f"voter-{n + 1}", port) for n, port in enumerate(ports)]
        self.listeners = [Machine(self, f"listener-{n + 1}", rig.ports(3), "listener") for n in range(listeners)]

    def start(self, *voter_options):
        for node in self.voters + self.listeners:
            node.start(*(voter_options if node in self.voters else ()))
        for node in self.voters + self.listeners:
            node.ready()
        return self

    def token(self, name):
        return (self.folder / name / "keys.env").read_text().splitlines()[0].split("=", 1)[1]

    def admin(self, *words, check=False):
        return self.rig.cli(*words, "--seeds", self.seeds, "--credentials", self.folder / "admin", check=check)

    def client(self, name, role):
        self.rig.cli("credentials", "add", self.folder, name, "--role", role, check=True)
        self.copies.append((name, Path(shutil.copytree(self.folder / name, self.home / f"etc-{name}"))))
        return self.copies[-1][1]

    def hand_out(self, *files):
        for name, etc in self.copies:
            for file in files:
                if (self.folder / name / file).exists():
                    shutil.copy(self.folder / name / file, etc / file)
