"""The steps of machines.py for hundreds of listeners: faults, a history, the tree and small results."""
import collections
import io
import json
import os
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path

from machines_host import Metrics, sleep_until

# Which listeners suffer each fault, by the last digit of their numbers.
KILLED, PAUSED = 0, 5

TREE_GAP_SECONDS = 3
PACKED_LOG_BYTES = 40_000


def faults(machine, args, _):
    if not machine.is_node:
        return
    times = [args.kill_at, args.pause_at, args.kill_leader_at, args.heal_at]
    if args.foreground:
        suffer(machine, *times)
    elif min(times) < time.time() + 1:
        sys.exit("a fault's time has passed")
    else:
        flags = ("--kill-at", "--pause-at", "--kill-leader-at", "--heal-at")
        machine.spawn("faults", *machine.step("faults"), "--foreground", *sum(zip(flags, times), ()))


def suffer(machine, kill_at, pause_at, kill_leader_at, heal_at):
    if machine.role == "voter":
        due, how = kill_leader_at, signal.SIGKILL
    elif machine.number % 10 in (KILLED, PAUSED):
        due, how = (kill_at, signal.SIGKILL) if machine.number % 10 == KILLED else (pause_at, signal.SIGSTOP)
    else:
        return
    strike(machine, due, how, heal_at)


def strike(machine, due, how, heal_at):
    """Kills or pauses this node for a time, unless it is a voter that does not lead."""
    sleep_until(due - 1)  # Asked any later, the leader's successor could take itself for the victim.
    before = Metrics(machine).read()
    if machine.role == "voter" and not before.get("is_leader"):
        return
    pid = machine.pid("node")
    sleep_until(due)
    os.kill(pid, how)
    machine.note("events", event=how.name, time=time.time(), children=before.get("children"))
    sleep_until(heal_at)
    if how == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)
    else:
        start_again(machine, heal_at)


def start_again(machine, due):
    events = map(json.loads, (machine.results / "events.jsonl").read_text().splitlines())
    options = [event["options"] for event in events if event["event"] == "start"][-1]
    subprocess.run([*machine.step("start"), "--after", str(due), *options], check=True)


def outage(machine, args, _):
    if machine.role != "listener":
        return
    if args.foreground:
        sleep_until(args.kill_at)
        machine.note("events", event=signal.SIGKILL.name, time=time.time())
        machine.end("node", signal.SIGKILL)
        start_again(machine, args.heal_at)
    elif not time.time() + 1 <= args.kill_at <= args.heal_at:
        sys.exit("the kill must be in the future, and no later than the healing")
    elif machine.pid("node") is None or machine.pid("outage"):
        sys.exit(f"{machine.name} is not running, or its last outage has not ended")
    else:
        machine.spawn("outage", *machine.step("outage"), "--foreground",
                      "--kill-at", args.kill_at, "--heal-at", args.heal_at)


def leader(machine, args, _):
    if machine.role == "voter":
        if args.fail_at < time.time() + 1:
            sys.exit("the fault's time has passed")
        strike(machine, args.fail_at, signal.SIGSTOP if args.pause else signal.SIGKILL, args.heal_at)


def roll(machine, args, _):
    if not machine.is_node:
        return
    if args.start_at < time.time() + 2:
        sys.exit("the start is too soon")
    nodes = machine.plan["voters"] + machine.plan["listeners"]
    if place := nodes.index(machine.address):
        await_restart(Metrics(machine, nodes[place - 1]), args.start_at + args.seconds)
    sleep_until(args.start_at)
    machine.note("events", event=signal.SIGTERM.name, time=time.time())
    machine.end("node", signal.SIGTERM)
    start_again(machine, args.start_at)


def await_restart(metrics, limit):
    """Waits until another node is ready in a new process, which has used less CPU time than the old."""
    used, restarted = 0, False
    while time.time() < limit:
        if sample := metrics.read():
            restarted |= sample["cpu_seconds_total"] < used
            used = sample["cpu_seconds_total"]
            if restarted and sample.get("ready"):
                return
        time.sleep(0.5)
    sys.exit("the node before this one did not come back")


def history(machine, args, options):
    if machine.role == "observer":
        # The listeners share one certificate, which cannot name a thousand machines.
        os.environ["QUARRY_META_JAVA_OPTS"] = (os.environ.get("QUARRY_META_JAVA_OPTS", "")
                                               + " -Djdk.internal.httpclient.disableHostnameVerification")
        machine.spawn("history", *machine.client("faults", "watch"), "--seconds", args.seconds,
                      "--history", machine.data / f"{args.name}.history", *options)


def depths(listeners):
    """Counts the listeners at each depth. Depth 0 is for those with no route to a voter."""
    parents = {each["id"]: each.get("parent") for each in listeners}

    def depth(name):
        for hops in range(len(parents) + 1):
            if name not in parents:
                return hops if name and name.startswith("voter") else 0
            name = parents[name]
        return 0

    return dict(sorted(collections.Counter(map(depth, parents)).items()))


def tree(machine, args, _):
    if machine.role != "observer":
        return
    voters = [Metrics(machine, address) for address in machine.plan["voters"]]
    end = time.time() + args.seconds
    while True:
        status = next(filter(None, (voter.get("/v1/status?tree=true") for voter in voters)), "{}")
        listeners = json.loads(status).get("listeners", [])
        ready = sum(bool(each.get("ready")) for each in listeners)
        shape = {"time": int(time.time()), "known": len(listeners), "ready": ready,
                 "depths": depths(listeners)}
        machine.note("tree", **shape)
        print(*shape.values(), flush=True)
        if ready >= args.ready or time.time() > end:
            (machine.results / f"tree-{shape['time']}.json").write_text(status)
            sys.exit(ready < args.ready)
        time.sleep(TREE_GAP_SECONDS)


def thinned(text, since, every):
    """Keeps one sample in so many, and each one in which the node's readiness changed."""
    kept, was_ready = [], None
    for sample in (json.loads(line) for line in text.splitlines() if line.endswith("}")):
        if sample["time"] >= since and (sample["time"] % every == 0 or sample.get("ready") != was_ready):
            kept.append(json.dumps({name: round(value, 3) for name, value in sample.items()}) + "\n")
        was_ready = sample.get("ready")
    return "".join(kept)


def pack(machine, args, _):
    args.folder.mkdir(parents=True, exist_ok=True)
    with tarfile.open(args.folder / f"{machine.name}.tar.xz", "w:xz", preset=2) as archive:
        for path in machine.results.iterdir():
            if path.stat().st_mtime < args.since:
                continue
            content = path.read_bytes()
            if path.name == "seconds.jsonl":
                content = thinned(content.decode(), args.since, args.every).encode()
            elif path.suffix == ".log" and args.every > 1:
                content = content[-PACKED_LOG_BYTES:]
            entry = tarfile.TarInfo(f"{machine.name}/{path.name}")
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))


def describe(step):
    one = step(faults, "kill a tenth of the listeners, pause another, kill the leader, and bring all back")
    for name in ("kill", "pause", "kill-leader", "heal"):
        one.add_argument(f"--{name}-at", type=int, required=True, metavar="EPOCH_SECONDS")
    one.add_argument("--foreground", action="store_true", help="return only after the healing")
    one = step(outage, "kill all listeners, and restart them")
    for name in ("kill", "heal"):
        one.add_argument(f"--{name}-at", type=int, required=True, metavar="EPOCH_SECONDS")
    one.add_argument("--foreground", action="store_true", help="return only after the restart")
    one = step(leader, "kill the leader, bring it back, and only then return")
    for name in ("fail", "heal"):
        one.add_argument(f"--{name}-at", type=int, required=True, metavar="EPOCH_SECONDS")
    one.add_argument("--pause", action="store_true", help="pause it instead")
    one = step(roll, "restart each node once the one before it is ready, and only then return")
    one.add_argument("--start-at", type=int, required=True, metavar="EPOCH_SECONDS")
    one.add_argument("--seconds", type=int, default=600, help="give up after this long")
    one = step(history, "record and check a history on the observer; other options go to 'faults watch'")
    one.add_argument("name")
    one.add_argument("--seconds", type=int, default=60)
    one = step(tree, "print the time, the listeners known and ready, and their depths, on the observer")
    one.add_argument("--ready", type=int, default=0, metavar="N", help="repeat until this many are ready")
    one.add_argument("--seconds", type=int, default=300)
    one = step(pack, "compress this machine's results into a folder")
    one.add_argument("folder", type=Path)
    one.add_argument("--since", type=int, default=0, metavar="EPOCH_SECONDS")
    one.add_argument("--every", type=int, default=1, metavar="N",
                     help="keep one second in N, and only the ends of the logs")
