"""Builds once, and then runs every check side by side. Logs go to target/ci/logs.

With names, runs only those, on the last build unless 'build' is among them. A name is a lane (build, lint,
verify, slow, seeds, hadoop, product, faults, cases), a job (faults/large) or tests, both quick and slow
(ProxyTest, 'Import*Test', 'SmallDiskTest#aLeader*').
"""
import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from collections import defaultdict
from dataclasses import replace
from fnmatch import fnmatchcase
from pathlib import Path

import jobs
import junit
from junit import TestClass
from scheduler import GIB, Job, Scheduler

DURATIONS = Path(".ci/durations")
OUTPUT = Path("target/ci")


def read_durations() -> dict[str, tuple[int, int]]:
    rows = (line.split() for line in DURATIONS.read_text().splitlines() if not line.startswith("#"))
    return {name: (int(seconds), int(cpu_seconds)) for name, seconds, cpu_seconds in rows}


def matches(name: str, *aliases: str) -> bool:
    return any(fnmatchcase(alias, name.partition("#")[0]) for alias in aliases)


def minutes(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


class Run:
    def __init__(self, names: list[str], repeat: int, scheduler: Scheduler) -> None:
        self.names = names
        self.unused_names = set(names)
        self.repeat = repeat
        self.scheduler = scheduler
        self.durations = read_durations()
        self.began = time.monotonic()
        self.passed = 0
        self.slow: set[TestClass] = set()
        self.skipped_classes: set[str] = set()
        self.lanes_by_class: defaultdict[str, list[str]] = defaultdict(list)

    def elapsed(self) -> str:
        return minutes(time.monotonic() - self.began)

    def is_named(self, *aliases: str) -> bool:
        matching = {name for name in self.names if matches(name, *aliases)}
        self.unused_names -= matching
        return bool(matching)

    def wants(self, job: Job) -> bool:
        return not self.names or self.is_named(job.lane, job.name)

    def add(self, job: Job) -> None:
        if job.name in self.durations:
            job.expected_seconds, job.expected_cpu_seconds = self.durations[job.name]
        if self.repeat == 1 or job.lane == "build":
            self.scheduler.add([job])
        else:
            self.scheduler.add(replace(job, name=f"{job.name}.{n}", failures=[]) for n in range(self.repeat))

    def add_classes(self) -> None:
        if self.wants(seeds := jobs.seeds()):
            self.add(seeds)
        if not self.names or self.is_named("slow"):
            self.slow = junit.discover(junit.SLOW)
        for test in sorted(self.slow):
            self.add(jobs.of_class(test, junit.SLOW))
        for test in sorted(junit.in_sources() - self.slow):
            aliases = str(test), test.simple_name
            if test.is_compiled() and self.is_named(*aliases):
                methods = (name.partition("#")[2] for name in self.names if matches(name, *aliases))
                self.add(jobs.of_class(test, *(junit.method_filter(method or "*") for method in methods)))

    def on_end(self, job: Job) -> None:
        folder = self.scheduler.folder(job)
        reports = [report for pattern in ("tmp/reports", "tree/*/target/surefire-reports",
                                          "tree/*/*/target/surefire-reports")
                   for report in folder.glob(f"{pattern}/TEST-*.xml")]
        results = list(junit.read(reports))
        for name in {result.test_class for result in results}:
            self.lanes_by_class[name].append(job.lane)
            if all(result.is_skipped for result in results if result.test_class == name):
                self.skipped_classes.add(f"{name} in {job.lane}")
        failed = [f"{result.test_class.rpartition('.')[2]}#{result.test}: {result.failure[:200]}"
                  for result in results if result.failure is not None]
        skipped = sum(result.is_skipped for result in results)
        job.failures = failed or job.failures
        # A job without tests counts as one.
        self.passed += len(results) - len(failed) - skipped if results else int(not job.failures)
        verdict = "FAILED" if job.failures else "passed"
        print(f"{self.elapsed():>6}  {verdict}  {job.name} in {minutes(job.seconds)}", *job.failures[:3],
              sep="\n          ")
        if job.name == "build" and not job.failures:
            self.add_classes()

    def classes_not_run_once(self) -> list[str]:
        """Quick tests belong to the lane verify, and slow ones to slow. The rest need Hadoop's profile."""
        problems = []
        quick = junit.discover(junit.QUICK)
        for test in sorted(quick | self.slow | junit.in_sources()):
            due = ["slow"] * (test in self.slow) + ["verify"] * (test in quick) or ["hadoop"]
            ran = sorted(lane for lane in self.lanes_by_class[test.name] if lane != "seeds")
            if ran != due:
                problems.append(f"{test} should run once in each of {due}, and ran in {ran}")
        return problems

    def print_costs(self) -> None:
        print(f"\n{'Lane':10}{'Jobs':>6}{'Longest':>9}{'Minutes':>9}{'CPU-minutes':>13}")
        for lane in sorted({job.lane for job in self.scheduler.ended}):
            ended = [job for job in self.scheduler.ended if job.lane == lane]
            seconds = [job.seconds for job in ended]
            print(f"{lane:10}{len(ended):6}{minutes(max(seconds)):>9}{sum(seconds) / 60:9.1f}"
                  f"{sum(job.cpu_seconds for job in ended) / 60:13.1f}")
        print(f"It took {self.elapsed()} on {len(self.scheduler.cores)} cores. The machine's"
              f" use rose by up to {self.scheduler.peak_memory / GIB:.0f} GiB of memory"
              f" and {self.scheduler.peak_disk / GIB:.0f} GiB of disk.")

    def write_durations(self) -> None:
        rows = sorted(f"{job.name} {job.seconds + 1:.0f} {job.cpu_seconds:.0f}\n"
                      for job in self.scheduler.ended)
        (OUTPUT / "durations").write_text(
            "# Each job's seconds and CPU-seconds, which order the jobs. Copy target/ci/durations here.\n"
            + "".join(rows))

    def summarize(self) -> bool:
        failed = [job for job in self.scheduler.ended if job.failures]
        logs = {job: log for job in failed if (log := self.scheduler.log(job)).exists()}
        if os.environ.get("CI"):  # There, the output may be all that is kept.
            for job, log in logs.items():
                lines = log.read_text(errors="replace").splitlines()[1:]
                print(f"\n==> The end of {job.name}'s log", *(line[:400] for line in lines[-400:]), sep="\n")
        self.print_costs()
        for name in sorted(self.skipped_classes):
            print(f"SKIPPED every test of {name}")
        for job in failed:
            print(f"FAILED {job.name}" + (f": log in {logs[job]}, files in {self.scheduler.folder(job)}/tmp"
                                          if job in logs else ""), *job.failures[:20], sep="\n    ")
        problems = [f"nothing is named {name}" for name in sorted(self.unused_names)]
        if not self.names:
            problems += self.classes_not_run_once() if self.slow else ["no test class was found"]
            self.write_durations()
        for problem in problems[:20]:
            print(f"FAILED: {problem}")
        failures = len(problems) + sum(len(job.failures) for job in failed)
        print(f"{self.passed} passed, {failures} failed")
        return failures == 0


def main() -> int:
    parser = argparse.ArgumentParser(".ci/run", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each named job N times")
    arguments = parser.parse_intermixed_args()
    if arguments.repeat != 1 and not arguments.names:
        parser.error("--repeat needs a name")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))

    logs = OUTPUT / "logs"
    if not arguments.names:
        shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True, exist_ok=True)
    work = Path(tempfile.mkdtemp(prefix="quarry-ci-"))
    scheduler = Scheduler(work, logs.resolve())
    run = Run(arguments.names, arguments.repeat, scheduler)
    for job in filter(run.wants, jobs.fixed()):
        run.add(job)
    if not any(job.name == "build" for job in scheduler.waiting):
        if not (OUTPUT / "built.tar").exists():
            parser.error("nothing is built yet: add the name 'build'")
        if run.unused_names:
            run.add_classes()
    scheduler.run(run.on_end)
    if not any(work.iterdir()):
        work.rmdir()
    return 0 if run.summarize() else 1


if __name__ == "__main__":
    sys.exit(main())
