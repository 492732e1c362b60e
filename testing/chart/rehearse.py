"""Lints and renders the Helm chart, and takes its pods, as processes, through docs/operations/kubernetes.md.

.ci/chart runs it in namespaces of its own, with an unpacked release archive and an empty folder.
"""
import contextlib
import json
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml

import pods
import store

RELEASE, WORK = Path(sys.argv[1]), Path(sys.argv[2])
CHART = RELEASE / "deploy/helm/quarry-meta"
DOMAIN = "quarry.svc.cluster.local"
SEEDS = ",".join(f"meta-voter-{n}.meta-voters.{DOMAIN}:7100" for n in (1, 2, 3))
CLUSTER = WORK / "cluster"
SMALL = "voters.count=3,listeners.count=2,voters.javaOptions=-Xmx384m,listeners.javaOptions=-Xmx384m"
OTHER_BRANCHES = ("listeners.autoscaling.enabled=true,zoneLabel=,billing.ledgerview.databaseSecret=postgres,"
                  "voters.storage.className=fast,listeners.args={--memory=1GiB}")
ARCHIVE_URL = "s3://vault/meta"
IN_BUCKET = f"{SMALL},billing.archiveBucket.url={ARCHIVE_URL},billing.archiveBucket.secret=vault"
CONFLICT, DENIED = 4, 7


def run(*words, exits_with=0):
    done = subprocess.run([RELEASE / "quarry-meta", *words], capture_output=True, text=True)
    assert done.returncode == exits_with, f"{words} exited with {done.returncode}: {done.stdout}{done.stderr}"
    return done.stdout if exits_with == 0 else done.stderr


def call(*words, holder=CLUSTER / "admin", exits_with=0):
    return run(*words, "--seeds", SEEDS, "--credentials", holder, exits_with=exits_with)


def lint():
    for values in (SMALL, IN_BUCKET, OTHER_BRANCHES, "billing.enabled=false"):
        subprocess.run(["helm", "lint", "--strict", "--quiet", CHART, "--set", values], check=True)


def render(values, *options):
    text = subprocess.check_output(
        ["helm", "template", "meta", CHART, "--namespace=quarry", "--set", values, *options])
    return {each["metadata"]["name"]: each for each in yaml.safe_load_all(text)
            if each and each["kind"] == "StatefulSet"}


def await_probe(probe, group):
    deadline = time.monotonic() + 180
    while waiting := [pod.name for pod in group if not pod.passes(probe)]:
        assert time.monotonic() < deadline, f"{waiting} never passed the {probe}"
        time.sleep(0.2)


class Rehearsal:
    def __init__(self):
        entrypoint = pods.build_image(RELEASE / "deploy/container/Containerfile", RELEASE, WORK / "image")
        site = self.site = pods.Site(WORK, WORK / "image", entrypoint, DOMAIN)
        run("init", CLUSTER, "--voters", SEEDS, "--bind", "0.0.0.0", "--data-dir", "/var/lib/quarry-meta")
        for name in ("billing", "leaver"):
            run("credentials", "add", CLUSTER, name, "--role", "read")
        for name in ("voter-1", "voter-2", "voter-3", "listener", "billing"):
            site.create_secret(f"meta-{name}", CLUSTER / name)
        self.colleague = shutil.copytree(CLUSTER / "admin", WORK / "colleague")
        lint()
        sets = render(SMALL)
        self.voters, self.listeners, self.billing = (
            site.pods_of(sets[f"meta-{name}"]) for name in ("voter", "listener", "billing"))
        self.all = self.voters + self.listeners + self.billing

    def empty_pods_wait_for_bootstrap(self):
        for pod in self.all:
            pod.start()
        await_probe("startupProbe", self.voters + self.listeners)
        time.sleep(3)
        assert not any(pod.passes("readinessProbe") for pod in self.voters + self.listeners)
        call("bootstrap")
        await_probe("readinessProbe", self.all)
        call("mb", "photos")
        call("put", "photos/first", "--size", "1", "--etag", "e")
        call("stat", "photos/first", holder=CLUSTER / "leaver")
        self.leaver = shutil.copytree(CLUSTER / "leaver", WORK / "leaver")
        call("credentials", "revoke", CLUSTER, "leaver")

    def an_upgrade_names_the_history(self):
        with contextlib.suppress(subprocess.CalledProcessError):
            assert not render(SMALL, "--is-upgrade"), "it went through without a history"
        history = json.loads(call("seeds", "--json"))["historyId"]
        sets = render(SMALL, "--is-upgrade", f"--set-string=history={history}")
        for pod in self.listeners + self.billing:
            pod.set = sets[pod.name.rsplit("-", 1)[0]]["spec"]
            pod.spec = pod.set["template"]["spec"]
            assert f"history={history},meta-voter-1." in json.dumps(pod.spec)

    def a_voter_holds_no_other_voters_key(self):
        keys = [(CLUSTER / f"voter-{n}/key.pem").read_bytes() for n in (1, 2, 3)]
        for pod, own in zip(self.voters, keys):
            assert pod.files().intersection(keys) == {own}, f"{pod.name} has the wrong keys"

    def expected_to_fail_a_voters_machine_fetches_only_its_own_key(self):
        volumes = self.voters[0].set["template"]["spec"]["volumes"]
        secrets = {volume["secret"]["secretName"] for volume in volumes if "secret" in volume}
        assert len(secrets) > 1, "it passes now, so close journal/bugs/voters-pods-share-their-keys.md"

    def only_an_eviction_replaces_a_voter(self):
        assert self.voters[0].set.get("updateStrategy") == {"type": "OnDelete"}

    def a_rolling_restart_fails_no_call(self):
        def roll(group):
            for pod in reversed(group):
                time.sleep(min(pod.set.get("minReadySeconds", 0), 10))
                pod.stop()
                pod.start()
                await_probe("readinessProbe", [pod])

        def load():
            rates = "--keys 20000 --reads 1000 --writes 200 --seconds 30 --json".split()
            result = json.loads(call("bench", *rates).splitlines()[-1])
            assert result["failed"] == 0 and result["wrong"] == 0, result

        # As in an upgrade, the three sets roll side by side.
        with ThreadPoolExecutor() as threads:
            first = threads.submit(load)
            time.sleep(5)
            rolls = [threads.submit(roll, group) for group in (self.voters, self.listeners, self.billing)]
            first.result()
            while not all(each.done() for each in rolls):
                load()
            for each in rolls:
                each.result()

    def data_and_revocations_outlast_the_loss_of_every_pod(self):
        for pod in self.all:
            pod.stop(signal.SIGKILL)
        for pod in self.all:
            pod.start()
        await_probe("readinessProbe", self.all)
        call("stat", "photos/first")
        call("stat", "photos/first", holder=self.leaver, exits_with=DENIED)

    def a_voter_with_new_volumes_catches_up(self):
        self.restart_without(self.voters[:1], "data", "watermark")
        await_probe("readinessProbe", self.all)

    def the_views_and_the_archive_are_whole(self):
        billing = self.billing[0]
        call("ledgerview", "verify", "--database", billing.claim("views") / "views.db")
        billing.stop()
        run("archive", billing.claim("archive") / "archive", "--verify")

    def an_archive_in_a_bucket_outlasts_its_volume(self):
        def await_archived(key):
            call("put", f"photos/{key}", "--size", "1", "--etag", "e")
            deadline = time.monotonic() + 180
            export = WORK / f"{key}.jsonl"
            while not (export.exists() and key in export.read_text()):
                billing.require_running()
                assert time.monotonic() < deadline, f"{key} never reached the bucket"
                words = ["export", export, "--force", "--archive", ARCHIVE_URL, "--bucket", "photos"]
                subprocess.run([RELEASE / "quarry-meta", *words], capture_output=True)

        settings = store.start(WORK / "store", "10.99.0.1", "vault")
        self.site.create_secret("vault", settings)
        billing, = self.site.pods_of(render(IN_BUCKET)["meta-billing"])
        for key in ("before-the-loss", "after-the-loss"):
            shutil.rmtree(billing.claim("archive"))
            billing.start()
            await_archived(key)
            await_probe("readinessProbe", [billing])
            billing.stop(signal.SIGKILL)
        run("archive", ARCHIVE_URL, "--verify")

    def data_volumes_from_snapshots_are_refused(self):
        for pod in self.listeners + self.voters:
            pod.stop()
        for pod in self.voters:
            subprocess.run(["cp", "-a", pod.claim("data"), pod.claim("snapshot")], check=True)
            pod.start()
        await_probe("readinessProbe", self.voters)
        call("put", "photos/second", "--size", "1", "--etag", "e")
        time.sleep(7)  # A watermark is renewed every 5 s.
        for pod in self.voters:
            pod.stop(signal.SIGKILL)
            shutil.rmtree(pod.claim("data"))
            pod.claim("snapshot").rename(pod.claim("data"))
        for pod in self.voters:
            pod.start()
        await_probe("startupProbe", self.voters)
        time.sleep(5)
        assert not any(pod.passes("readinessProbe") for pod in self.voters)

    def emptied_voters_are_not_founded_again(self):
        self.restart_without(self.voters, "data")
        assert "watermark" in call("bootstrap", holder=self.colleague, exits_with=CONFLICT)
        self.restart_without(self.voters, "data", "watermark")
        assert "was founded" in call("bootstrap", exits_with=CONFLICT)
        assert not any(pod.passes("readinessProbe") for pod in self.voters)

    @staticmethod
    def restart_without(group, *volumes):
        for pod in group:
            pod.stop(signal.SIGKILL)
        for pod in group:
            for volume in volumes:
                shutil.rmtree(pod.claim(volume))
            pod.start()
        await_probe("startupProbe", group)


def main():
    rehearsal = Rehearsal()
    steps = [rehearsal.empty_pods_wait_for_bootstrap,
             rehearsal.an_upgrade_names_the_history,
             rehearsal.a_voter_holds_no_other_voters_key,
             rehearsal.expected_to_fail_a_voters_machine_fetches_only_its_own_key,
             rehearsal.only_an_eviction_replaces_a_voter,
             rehearsal.a_rolling_restart_fails_no_call,
             rehearsal.data_and_revocations_outlast_the_loss_of_every_pod,
             rehearsal.a_voter_with_new_volumes_catches_up,
             rehearsal.the_views_and_the_archive_are_whole,
             rehearsal.an_archive_in_a_bucket_outlasts_its_volume,
             rehearsal.data_volumes_from_snapshots_are_refused,
             rehearsal.emptied_voters_are_not_founded_again]
    try:
        for step in steps:
            step()
            print("ok:", step.__name__.replace("_", " "), flush=True)
    except Exception:
        subprocess.run(["tail", "-n", "30", *sorted(WORK.glob("*.log"))])
        raise
    print(f"{len(steps)} passed, 0 failed")


main()
