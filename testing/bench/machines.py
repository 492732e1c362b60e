#!/usr/bin/env python3
"""Runs one machine's part of a benchmark on separate machines. See testing/bench/README.md.

'plan' gives every address a role. Each other step is then the same command on every machine, with
--at naming that machine, and does nothing where it does not apply. Listeners that share a machine take
each step side by side, and divide its cores.
"""
import argparse
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import machines_fleet
import machines_report
import machines_time
from machines_host import (BARE, HERE, PORTS, QUARRY, ROLES, Machine, Metrics, addresses_at,
                           machine_counters, sleep_until, split, thread_seconds)

# A JVM must start and connect before the warm-up begins, or that shard's traffic is lost.
LEAST_NOTICE_SECONDS = 5

BARE_TARGETS = 8

# Every bare trip passes through the first voter, so thirty timers would be a load of their own.
BARE_TIMERS = 4


def plan(args, options):
    def addresses(hosts):
        return [host if ":" in host else f"{host}:{args.port}" for host in hosts]

    roles = {role: addresses(getattr(args, role)) for role in ROLES}
    roles["listeners"] = [":".join(split(address, PORTS * place)) for address in roles["listeners"]
                          for place in range(args.listeners_per_machine)]
    everyone = sum(roles.values(), [])
    if len(set(everyone)) < len(everyone):
        sys.exit("an address has two roles")
    subprocess.run([QUARRY, "init", args.plan / "cluster", "--voters", ",".join(roles["voters"]),
                    "--data-dir", "/unset", *options], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["gcc", "-O2", "-pthread", "-o", args.plan / "two-trips", HERE / "two-trips.c"],
                   check=True)
    (args.plan / "plan.json").write_text(json.dumps({**roles, "keys": args.keys}))


def voter_config(machine):
    """Returns the voter's configuration, and whether it has not been used before."""
    config, state = machine.credentials(machine.name) / "node.json", str(machine.data / "state")
    settings = json.loads(config.read_text())
    first = settings["dataDir"] != state
    if first:
        config.write_text(json.dumps({**settings, "dataDir": state}))
        os.sync()  # Or a power cut would leave the voter without it.
    return config, first


def create(machine, _, options):
    if machine.role == "voter":
        config, keys = voter_config(machine)[0], str(machine.plan["keys"])
        sys.exit(subprocess.call([QUARRY, "bench", "create", "--config", config, "--keys", keys, *options]))


def start(machine, args, options):
    if args.zone:
        options += ["--zone", args.zone]
    if args.start_at:
        machine.spawn("start", *machine.step("start"), "--after", args.start_at, *options)
        return
    sleep_until(args.after)
    machine.spawn("record", *machine.step("record"))
    if not machine.is_node:
        return
    machine.note("events", event="start", time=time.time(), due=args.after, options=options)
    state = machine.data / "state"
    bare = [machine.folder / "two-trips", "serve", *split(machine.address, BARE)]
    if machine.role == "voter":
        config, first = voter_config(machine)
        if args.zone:
            config.write_text(json.dumps({**json.loads(config.read_text()), "zone": args.zone}))
        node = ["node", "--config", config, *(["--create"] if first else [])]
    else:
        node = ["listener", "--credentials", machine.credentials("listener"), "--seeds", machine.seeds,
                "--data-dir", state, "--id", machine.name, "--listen", machine.address, *options]
        bare += split(machine.plan["voters"][0], BARE)
    machine.spawn("bare", *bare)
    machine.spawn("node", QUARRY, *node)


def ready(machine, args, _):
    if not machine.is_node:
        return
    metrics, began = Metrics(machine), time.time()
    while not metrics.read().get("ready"):
        if machine.pid("node") is None or time.time() - began > args.seconds:
            sys.exit(f"{machine.name} is not ready:\n{machine.tail('node')}")
        time.sleep(0.5)
    print(f"ready after {time.time() - began:.0f} s")


def stop(machine, args, _):
    jobs = [path.stem for path in machine.data.glob("*.pid")] if args.all else ["node"]
    for job in jobs:
        machine.end(job, signal.SIGKILL if args.kill else signal.SIGTERM)
    if args.empty:
        shutil.rmtree(machine.data / "state", ignore_errors=True)


def load(machine, _, options):
    if machine.name == "generator-1":
        keys = str(machine.plan["keys"])
        sys.exit(subprocess.call([*machine.client("bench"), "--keys", keys, "--load-only", *options]))


def ledgerview(machine, args, options):
    if machine.name == "generator-1":
        database = machine.data / "ledgerview.db"
        machine.spawn("ledgerview", *machine.pinned(to_ledgerview=True), *machine.client("ledgerview", "run"),
                      "--database", database, *options)
        while not database.exists():
            if machine.pid("ledgerview") is None:
                sys.exit(machine.tail("ledgerview"))
            time.sleep(0.5)
        # A run waits for the first build, and so would miss its start time. This one has none.
        idle = ["--reads", "1", "--writes", "1", "--seconds", "1", "--warm-up", "0", "--ledgerview", database]
        subprocess.run([*machine.client("bench"), "--keys", str(machine.plan["keys"]), *idle,
                        "--workload", args.workload], check=True, stdout=subprocess.DEVNULL)


def bare(machine, args, _):
    if machine.role == "generator" and machine.number <= BARE_TIMERS:
        sleep_until(args.start_at)
        listeners = machine.plan["listeners"][:args.listeners]
        targets = listeners[::max(1, len(listeners) // BARE_TARGETS)]
        command = [machine.folder / "two-trips", "time", str(args.seconds)]
        figures = subprocess.check_output(command + sum((split(each, BARE) for each in targets), []))
        machine.note("bare", start_at=args.start_at, **json.loads(figures))
        print(figures.decode(), end="")


def run(machine, args, options):
    shards = args.generators or len(machine.plan["generators"])
    if machine.role != "generator" or machine.number > shards:
        return
    note = machine.results / f"{args.name}.run.json"
    notice = args.start_at - time.time()
    if notice < LEAST_NOTICE_SECONDS:
        sys.exit(f"the start is {notice:.0f} s away, which is too soon")
    if note.exists():
        sys.exit(f"there is a run named {args.name} already")
    if machine.pid("bench"):
        sys.exit("the last run has not ended")
    pinned = []
    if machine.pid("ledgerview"):
        pinned = machine.pinned(to_ledgerview=False)
        options += ["--ledgerview", machine.data / "ledgerview.db"]
    note.write_text(json.dumps({"timed_from": args.start_at + args.warm_up, "shards": shards}))
    files = machine.results / args.name
    machine.spawn("bench", *pinned, *machine.client("bench"), "--keys", machine.plan["keys"], *options,
                  "--shard", f"{machine.number - 1}/{shards}", "--start-at", args.start_at,
                  "--warm-up", args.warm_up, "--seconds", args.seconds,
                  "--result", f"{files}.result.json", "--timeline", f"{files}.csv")
    time.sleep(LEAST_NOTICE_SECONDS - 1)
    if machine.pid("bench") is None:
        note.unlink()
        sys.exit(machine.tail("bench"))
    machine.spawn("bare", *machine.step("bare"), "--start-at", args.start_at + args.warm_up,
                  "--seconds", args.seconds, "--listeners", args.listeners or len(machine.plan["listeners"]))
    print(f"timed from {args.start_at + args.warm_up}")


def wait(machine, args, _):
    if not machine.is_node:
        job = "bench" if machine.role == "generator" else "history"
        end = time.time() + args.seconds
        while machine.pid(job):
            if time.time() > end:
                sys.exit("it is still running:\n" + machine.tail(job))
            time.sleep(0.5)
        print(machine.tail(job, 1500 if job == "bench" else 6000))


def ask(machine, _, options):
    if machine.name == "generator-1":
        sys.exit(subprocess.call(machine.client(*options)))


def record(machine, *_):
    """Adds a line each second, so that whatever ends the run, the seconds before it are kept."""
    metrics = Metrics(machine) if machine.is_node else None
    with open(machine.results / "seconds.jsonl", "a", buffering=1) as file:
        while True:
            time.sleep(1 - time.time() % 1)
            sample = {"time": int(time.time()), **machine_counters()}
            if pid := machine.pid("node" if machine.is_node else "bench"):
                sample.update(thread_seconds(pid))
            print(json.dumps({**sample, **(metrics.read() if metrics else {})}), file=file)


def parser():
    top = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    steps = top.add_subparsers(required=True)

    def step(action, text, local=True):
        one = steps.add_parser(action.__name__, help=text, description=text, allow_abbrev=False)
        one.set_defaults(action=action, local=local)
        for name in ("plan", "at", "data", "results") if local else ():
            preset = os.environ.get("MACHINES_" + name.upper())
            one.add_argument("--" + name, type=str if name == "at" else Path, default=preset,
                             required=preset is None, help="default: $MACHINES_" + name.upper())
        return one

    one = step(plan, "make the folder that every machine needs; other options go to 'init'", local=False)
    one.add_argument("plan", type=Path)
    for role in ROLES:
        one.add_argument("--" + role, nargs="+", required=role != "observers", default=[],
                         metavar="HOST[:PORT]")
    one.add_argument("--port", type=int, default=7100, help="the first of four for each node")
    one.add_argument("--listeners-per-machine", type=int, default=1, metavar="N")
    one.add_argument("--keys", type=int, required=True)
    step(create, "give each voter the keys before its first start, which is quicker than 'load'")
    one = step(start, "start the node and the recorder; other options go to 'listener'")
    one.add_argument("--start-at", type=int, metavar="EPOCH_SECONDS", help="return now, and start then")
    one.add_argument("--after", type=int, default=0, metavar="EPOCH_SECONDS", help="wait, and start then")
    one.add_argument("--zone")
    step(ready, "wait until the node is ready").add_argument("--seconds", type=int, default=300)
    step(load, "load the keys, from the first generator")
    one = step(ledgerview, "start Ledgerview on the first generator, and await its build; runs then check it")
    one.add_argument("--workload", default="mix", help="as given to 'create' or 'load'")
    one = step(bare, "time a bare program's two round trips; 'run' does so too")
    one.add_argument("--seconds", type=int, default=10)
    one.add_argument("--start-at", type=int, default=0, metavar="EPOCH_SECONDS")
    one.add_argument("--listeners", type=int, metavar="N", help="only the plan's first N are running")
    one = step(run, "start this generator's shard, and return; other options go to 'bench'")
    one.add_argument("name")
    one.add_argument("--seconds", type=int, default=60)
    one.add_argument("--start-at", type=int, required=True, metavar="EPOCH_SECONDS")
    one.add_argument("--warm-up", type=int, default=40, help="the rate climbs through its first half")
    for role in ("generators", "listeners"):
        one.add_argument("--" + role, type=int, metavar="N", help="only the plan's first N are running")
    one = step(wait, "wait for the run or the history, and print its figures")
    one.add_argument("--seconds", type=int, default=60)
    machines_fleet.describe(step)
    step(ask, "run a quarry-meta command, such as 'status', from the first generator")
    one = step(stop, "stop the node")
    one.add_argument("--kill", action="store_true", help="as in a crash")
    one.add_argument("--empty", action="store_true", help="and delete its state")
    one.add_argument("--all", action="store_true", help="and all else that was started here")
    step(record, "record each second; 'start' runs this")
    machines_report.describe(step(machines_report.report, "sum up a run from gathered results", local=False))
    machines_time.describe(step(machines_time.shares, "say where a stretch's time went", local=False))
    one = step(machines_report.fill, "say how long the listeners took to be ready", local=False)
    one.add_argument("folder", type=Path, help="holds every machine's results, at any depth")
    one.add_argument("start_at", type=int, metavar="EPOCH_SECONDS", help="as given to 'start'")
    return top


def take_step(args, options, address, cores):
    os.sched_setaffinity(0, cores)
    args.action(Machine(args, address), args, options)


def take_steps(args, options):
    addresses, cores = addresses_at(args.plan, args.at), sorted(os.sched_getaffinity(0))
    if len(addresses) == 1:
        return take_step(args, options, addresses[0], cores)
    shares = [cores[place % len(cores)::len(addresses)] for place in range(len(addresses))]
    steps = [multiprocessing.Process(target=take_step, args=(args, options, *each))
             for each in zip(addresses, shares)]
    for step in steps:
        step.start()
    for step in steps:
        step.join()
    sys.exit(any(step.exitcode for step in steps))


def main():
    args, options = parser().parse_known_args()
    if args.local:
        os.environ["QUARRY_META_NO_BUILD"] = "1"
        take_steps(args, options)
    else:
        args.action(args, options)


if __name__ == "__main__":
    main()
