"""Runs jobs side by side, longest first, each in a sandbox and within the machine's cores and memory."""
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from cpu import CpuUse

GIB = 1 << 30
# No job starts beside others with less memory available than this.
MEMORY_RESERVE = 8 * GIB
# A job's share of the cores is its mean use, but no less than this, since its use comes in bursts.
LEAST_SHARE = 1.5
# Exclusive jobs take turns on this many cores. On a machine with under twice as many, they take all.
EXCLUSIVE_CORES = 8
# Starved nodes lose their leader, and tests then fail by chance. So no job joins cores that are busier.
MOST_BUSY = 0.65
# A new job's use takes this long to show.
START_GAP_SECONDS = 1.5


@dataclass(eq=False)
class Job:
    name: str
    lane: str
    command: str  # For bash, in the checkout.
    needs: tuple[str, ...] = ()  # Names of jobs that must pass first, if this run has them.
    tree: str = ""  # A command that prints a tar archive, which the job gets as its own copy of the checkout.
    exclusive: bool = False  # No other job runs on its cores.
    background: bool = False  # It only computes, so it gives way to jobs whose timing matters.
    expected_seconds: float = 120
    expected_cpu_seconds: float = 240
    failures: list[str] = field(default_factory=list)
    seconds: float = 0
    cpu_seconds: float = 0

    @property
    def file_name(self) -> str:
        return re.sub(r"[^\w.-]", "-", self.name)


@dataclass
class Running:
    job: Job
    process: subprocess.Popen[bytes]
    cores: frozenset[int]
    share: float
    began: float


def available_memory() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) * 1024


class Scheduler:
    def __init__(self, work: Path, logs: Path) -> None:
        self.work = work
        self.logs = logs
        self.cores = frozenset(os.sched_getaffinity(0))
        is_large = len(self.cores) >= 2 * EXCLUSIVE_CORES
        self.exclusive_cores = frozenset(sorted(self.cores)[-EXCLUSIVE_CORES:]) if is_large else self.cores
        self.timeout_seconds = (70 if is_large else 180) * 60
        self.waiting: list[Job] = []
        self.running: list[Running] = []
        self.ended: list[Job] = []
        self.peak_memory = self.peak_disk = 0
        self.cpu = CpuUse()

    def folder(self, job: Job) -> Path:
        return self.work / job.file_name

    def log(self, job: Job) -> Path:
        return self.logs / f"{job.file_name}.log"

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting.extend(jobs)
        # Other jobs wait for those of the lane "build".
        self.waiting.sort(key=lambda job: (job.lane != "build", -job.expected_seconds))

    def run(self, on_end: Callable[[Job], None]) -> None:
        """Returns once every job has ended. on_end may add jobs, and failures to its job."""
        memory, disk = available_memory(), shutil.disk_usage(self.work).free
        try:
            while self.waiting or self.running:
                self.cpu.sample()
                self._start_what_fits(on_end)
                time.sleep(0.2)
                self.peak_memory = max(self.peak_memory, memory - available_memory())
                self.peak_disk = max(self.peak_disk, disk - shutil.disk_usage(self.work).free)
                for running in [running for running in self.running if self._has_exited(running)]:
                    self.running.remove(running)
                    self._end(running.job, on_end)
        finally:
            for running in self.running:
                running.process.kill()

    def _start_what_fits(self, on_end: Callable[[Job], None]) -> None:
        is_full = False  # A shorter job must not pass a longer one that waits for room.
        for job in list(self.waiting):
            if broken := [other.name for other in self.ended if other.name in job.needs and other.failures]:
                self.waiting.remove(job)
                job.failures.append(f"not run, because {broken[0]} failed")
                self._end(job, on_end)
            elif any(other.name in job.needs for other in self._unfinished()):
                continue
            elif self.running and available_memory() < MEMORY_RESERVE:
                return
            elif job.exclusive:
                if not any(running.cores & self.exclusive_cores for running in self.running):
                    self._start(job, self.exclusive_cores, len(self.exclusive_cores))
            elif not is_full:
                cores = self._shared_cores()
                share = min(max(job.expected_cpu_seconds / job.expected_seconds, LEAST_SHARE), len(cores))
                taken = sum(other.share for other in self.running if other.cores & cores)
                is_full = taken + share > len(cores) or (job.lane != "build" and self._is_busy(cores))
                if not is_full:
                    self._start(job, cores, share)

    def _is_busy(self, cores: frozenset[int]) -> bool:
        starts = [other.began for other in self.running if other.cores & cores]
        return bool(starts) and (time.monotonic() - max(starts) < START_GAP_SECONDS
                                 or self.cpu.busy_share(cores) > MOST_BUSY)

    def _unfinished(self) -> list[Job]:
        return self.waiting + [running.job for running in self.running]

    def _shared_cores(self) -> frozenset[int]:
        if any(job.exclusive for job in self._unfinished()):
            return self.cores - self.exclusive_cores or self.cores
        return self.cores

    def _start(self, job: Job, cores: frozenset[int], share: float) -> None:
        self.waiting.remove(job)
        folder = self.folder(job)
        folder.mkdir()
        script = 'exec .ci/sandbox "$1" bash -euo pipefail -c "$2"'
        if job.tree:
            script = f'mkdir "$1/tree" && {job.tree} | tar --extract --directory "$1/tree" && {script}'
        with self.log(job).open("w") as log:
            print(f"$ {job.command}", file=log, flush=True)
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", "taskset", "--cpu-list", ",".join(map(str, cores)),
                 "nice", f"--adjustment={10 if job.background else 0}",
                 "bash", "-o", "pipefail", "-c", script, "-", str(folder), job.command],
                stdin=subprocess.DEVNULL, stdout=log, stderr=subprocess.STDOUT)
        self.running.append(Running(job, process, cores, share, time.monotonic()))

    def _has_exited(self, running: Running) -> bool:
        job, process = running.job, running.process
        job.seconds = time.monotonic() - running.began
        is_late = job.seconds > self.timeout_seconds
        if is_late:
            os.kill(process.pid, 9)
        pid, status, usage = os.wait4(process.pid, 0 if is_late else os.WNOHANG)
        if pid == 0:
            return False
        process.returncode = os.waitstatus_to_exitcode(status)
        job.cpu_seconds = usage.ru_utime + usage.ru_stime
        if is_late:
            job.failures.append(f"stopped after {self.timeout_seconds // 60} minutes")
        elif process.returncode != 0:
            job.failures.append(f"exited with {process.returncode}")
        return True

    def _end(self, job: Job, on_end: Callable[[Job], None]) -> None:
        self.ended.append(job)
        try:
            on_end(job)
        except Exception as error:  # Such as a torn report, which must not stop the other jobs.
            job.failures.append(repr(error))
        # A failed job's temporary files stay, such as a fault run's history.
        shutil.rmtree(self.folder(job) / "tree" if job.failures else self.folder(job), ignore_errors=True)
