"""Measures how busy the cores really are, which no job's recorded use can tell on a shared host."""
import time
from collections import deque
from pathlib import Path

WINDOW_SECONDS = 3
# The columns of /proc/stat whose time a new job could have: nice, idle and iowait.
YIELDING = (1, 3, 4)


class CpuUse:
    def __init__(self) -> None:
        self.samples: deque[tuple[float, dict[int, list[int]]]] = deque()

    def sample(self) -> None:
        now = time.monotonic()
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()[1:]]
        ticks = {int(row[0][3:]): list(map(int, row[1:9])) for row in rows if row[0].startswith("cpu")}
        self.samples.append((now, ticks))
        while now - self.samples[0][0] > WINDOW_SECONDS:
            self.samples.popleft()

    def busy_share(self, cores: frozenset[int]) -> float:
        """Over the last few seconds. Time that the host withheld counts as busy."""
        first, last = self.samples[0][1], self.samples[-1][1]
        spent = [sum(last[core][column] - first[core][column] for core in cores) for column in range(8)]
        return 1 - sum(spent[column] for column in YIELDING) / sum(spent) if sum(spent) else 0
