"""Runs the pods of a rendered StatefulSet as processes, under the conditions that a kubelet gives them.

Each start of a pod has a new address and a fresh /dev/shm. Its root and its Secrets are read-only, it runs as
the template's user and as process 1, and only its claimed volumes last. It must run as root, in network and
mount namespaces of its own. There is no scheduling, and no limit on processor or memory.
"""
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

SYSTEM = ["/usr", "/bin", "/lib", "/lib64", "/sys", "/etc/alternatives", "/etc/ld.so.cache", "/etc/hosts",
          "/etc/nsswitch.conf"]


def sh(command):
    subprocess.run(command, shell=True, check=True)


class Site:
    """The pods' network, names, image, Secrets and volumes."""

    def __init__(self, folder, image, entrypoint, domain):
        self.folder, self.image, self.entrypoint, self.domain = folder, image, entrypoint, domain
        self.addresses = {"localhost": "127.0.0.1"}
        self.numbers = itertools.count(2)
        sh("mount -t tmpfs none /run && ip link set lo up && ip link add pods type bridge"
           " && ip link set pods address 02:00:00:00:00:01 up && ip address add 10.99.0.1/24 dev pods")
        for name, text in {"hosts": "", "nsswitch.conf": "hosts: files\n"}.items():
            (folder / name).write_text(text)
            subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)
        self.publish("localhost", "127.0.0.1")

    def publish(self, name, address):
        """Rewrites the file in place, at one length for each name, so that no lookup finds it empty."""
        self.addresses[name] = address
        with open("/etc/hosts", "r+") as hosts:
            hosts.write("".join(f"{address:15} {name}\n" for name, address in self.addresses.items()))

    def create_secret(self, name, source):
        shutil.copytree(source, self.folder / "secrets" / name)

    def pods_of(self, stateful_set):
        first = stateful_set["spec"]["ordinals"]["start"]
        return [Pod(self, stateful_set, first + i) for i in range(stateful_set["spec"]["replicas"])]


class Pod:
    def __init__(self, site, stateful_set, ordinal):
        self.site, self.set = site, stateful_set["spec"]
        self.spec = self.set["template"]["spec"]
        self.name = f"{stateful_set['metadata']['name']}-{ordinal}"
        self.fields = {"metadata.name": self.name,
                       "metadata.labels['apps.kubernetes.io/pod-index']": str(ordinal)}
        self.log = site.folder / f"{self.name}.log"
        self.number = 0
        self.processes = []

    @property
    def address(self):
        return f"10.99.0.{self.number}"

    def claim(self, volume):
        return self.site.folder / "volumes" / f"{volume}-{self.name}"

    def start(self):
        n = self.number = next(self.site.numbers)
        sh(f"ip netns add pod{n} && ip link add pod{n} type veth peer eth0 netns pod{n}"
           f" && ip link set pod{n} master pods up && ip -n pod{n} link set lo up"
           f" && ip -n pod{n} link set eth0 up && ip -n pod{n} address add {self.address}/24 dev eth0")
        self.site.publish(f"{self.name}.{self.set['serviceName']}.{self.site.domain}", self.address)
        volumes = self.prepare_volumes()
        with self.log.open("a") as log:
            for container in self.spec.get("initContainers", []):
                subprocess.run(self.command(container, volumes), stdout=log, stderr=log, check=True)
            self.processes = [subprocess.Popen(self.command(container, volumes), stdin=subprocess.DEVNULL,
                                               stdout=log, stderr=log)
                              for container in self.spec["containers"]]

    def stop(self, how=signal.SIGTERM):
        """Fails if a container has ended by itself, or outlasts the grace period."""
        self.require_running()
        for sandbox in self.processes:
            os.kill(int(Path(f"/proc/{sandbox.pid}/task/{sandbox.pid}/children").read_text()), how)
        for sandbox in self.processes:
            sandbox.wait(self.spec["terminationGracePeriodSeconds"])
        sh(f"ip link delete pod{self.number} && ip netns delete pod{self.number}")

    def require_running(self):
        assert all(sandbox.poll() is None for sandbox in self.processes), f"{self.name} has exited"

    def passes(self, probe):
        self.require_running()
        try:
            for container in self.spec["containers"]:
                get = container[probe]["httpGet"]
                port = next(p["containerPort"] for p in container["ports"] if p["name"] == get["port"])
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                opener.open(f"http://{self.address}:{port}{get['path']}", timeout=2).close()
            return True
        except OSError:
            return False

    def prepare_volumes(self):
        group = self.spec["securityContext"]["fsGroup"]
        writable = {claim["metadata"]["name"]: self.claim(claim["metadata"]["name"])
                    for claim in self.set["volumeClaimTemplates"]}
        secrets = {}
        for volume in self.spec["volumes"]:
            if "emptyDir" in volume:
                writable[volume["name"]] = self.claim(f"{volume['name']}-{self.number}")
            else:
                secrets[volume["name"]] = self.project(volume)
                secrets[volume["name"]].chmod(0o755)
                for file in secrets[volume["name"]].iterdir():
                    os.chown(file, 0, group)
                    file.chmod(volume["secret"]["defaultMode"])
        for folder in writable.values():
            (folder / "lost+found").mkdir(mode=0o700, parents=True, exist_ok=True)
            os.chown(folder, 0, group)
            folder.chmod(0o2775)
        return writable | secrets

    def project(self, volume):
        """The folder of a Secret's files, or of those that the volume names."""
        secret = volume["secret"]
        whole = self.site.folder / "secrets" / secret["secretName"]
        if "items" not in secret:
            return whole
        chosen = self.claim(f"{volume['name']}-{self.number}")
        chosen.mkdir(parents=True)
        for item in secret["items"]:
            if (whole / item["key"]).exists() or not secret.get("optional"):
                os.link(whole / item["key"], chosen / item["path"])
        return chosen

    def files(self):
        """The contents of all that a running container can read in /etc/quarry-meta."""
        sandbox = self.processes[0].pid
        inner = Path(f"/proc/{sandbox}/task/{sandbox}/children").read_text().strip()
        folder = Path(f"/proc/{inner}/root/etc/quarry-meta")
        return {file.read_bytes() for file in folder.rglob("*") if file.is_file()}

    def command(self, container, volumes):
        env = {each["name"]: each["value"] if "value" in each
               else self.fields[each["valueFrom"]["fieldRef"]["fieldPath"]] for each in container["env"]}
        for source in container.get("envFrom", []):
            secret = self.site.folder / "secrets" / source["secretRef"]["name"]
            env = {file.name: file.read_text() for file in secret.iterdir()} | env
        command = ["nsenter", f"--net=/run/netns/pod{self.number}", "bwrap", "--unshare-pid", "--as-pid-1",
                   "--proc", "/proc", "--dev", "/dev", "--perms", "1777", "--tmpfs", "/dev/shm"]
        mounts = [("--ro-bind", path, path) for path in SYSTEM if os.path.exists(path)]
        mounts.append(("--ro-bind", self.site.image, os.path.dirname(self.site.entrypoint[0])))
        mounts += [("--ro-bind" if each.get("readOnly") else "--bind", volumes[each["name"]],
                    each["mountPath"]) for each in container["volumeMounts"]]
        for kind, source, target in mounts:
            for parent in reversed(Path(target).parents[:-1]):
                command += ["--dir", parent]
            command += [kind, source, target]
        user = self.spec["securityContext"]
        command += ["--remount-ro", "/", "--chdir", "/", "setpriv", f"--reuid={user['runAsUser']}",
                    f"--regid={user['runAsGroup']}", "--clear-groups", "env", "-i", "PATH=/usr/bin:/bin"]
        command += [f"{name}={value}" for name, value in env.items()]
        args = [re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], arg) for arg in container["args"]]
        return command + container.get("command", self.site.entrypoint) + args


def build_image(containerfile, context, image):
    """Follows the COPY lines into a folder that stands for that of the entry point, which it returns."""
    text = containerfile.read_text()
    entrypoint = json.loads(re.search(r"^ENTRYPOINT (.*)", text, re.M)[1])
    image.mkdir()
    for line in re.findall(r"^COPY (.*)", text, re.M):
        *sources, target = line.split()
        inside = Path(target).relative_to(os.path.dirname(entrypoint[0]))
        subprocess.run(["cp", "-r", *sources, image / inside], cwd=context, check=True)
    return entrypoint
