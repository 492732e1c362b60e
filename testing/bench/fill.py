#!/usr/bin/env python3
"""Times an empty listener's copy from another listener, over TLS and under traffic.

The cluster's voters must be running, with --keys loaded. The source keeps its data in DIR for the
next time. Each run starts an empty listener, and prints the copy's rate and its CPU on both sides.
"""

import argparse
import contextlib
import os
import queue
import re
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

from study import QUARRY, say

SOURCE_PORT, RECEIVER_PORT, PROXY_PORT = 7310, 7320, 7330
COPY_THREADS = ("bulk", "checkpoint")


def delay_stream(reader: socket.socket, writer: socket.socket, seconds: float) -> None:
    """Passes bytes on after a delay, for a kernel without netem. TCP itself sees no delay."""
    held: queue.SimpleQueue = queue.SimpleQueue()

    def send() -> None:
        with contextlib.suppress(OSError):
            while (piece := held.get()) is not None:
                time.sleep(max(0, piece[0] - time.monotonic()))
                writer.sendall(piece[1])
            writer.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=send, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := reader.recv(1 << 20):
            held.put((time.monotonic() + seconds, data))
    held.put(None)


def run_proxy(round_trip_ms: int) -> None:
    server = socket.create_server(("127.0.0.1", PROXY_PORT))
    while True:
        caller, _ = server.accept()
        with contextlib.suppress(OSError):
            source = socket.create_connection(("127.0.0.1", SOURCE_PORT))
            for ends in (caller, source), (source, caller):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                arguments = (*ends, round_trip_ms / 2000)
                threading.Thread(target=delay_stream, args=arguments, daemon=True).start()


class Program:
    """A command of the product that writes to a log, and is killed on leaving a `with` block."""

    def __init__(self, log: Path, arguments: list, java_options: str) -> None:
        self.log = log
        with log.open("w") as out:
            self.process = subprocess.Popen(
                [QUARRY, *map(str, arguments)], stdout=out, stderr=subprocess.STDOUT,
                env={**os.environ, "QUARRY_META_JAVA_OPTS": java_options})

    def __enter__(self) -> "Program":
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.wait()

    def await_line(self, pattern: str) -> re.Match:
        while not (found := re.search(pattern, self.log.read_text())):
            if self.process.poll() is not None:
                raise SystemExit(f"a program has ended; see {self.log}")
            time.sleep(0.01)
        return found

    def copy_cpu_nanos(self) -> int:
        nanos = 0
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                if (task / "comm").read_text().startswith(COPY_THREADS):
                    nanos += int((task / "schedstat").read_text().split()[0])
        return nanos


def listener(options, name: str, port: int, advertised: int, java_options: str) -> Program:
    return Program(options.dir / f"{name}.log", [
        "listener", "--seed", options.seed, "--credentials", options.cluster / "listener",
        "--data-dir", options.dir / name, "--listen", f"127.0.0.1:{port}",
        "--advertise", f"127.0.0.1:{advertised}"], java_options)


def await_ready(port: int) -> None:
    probe = ["curl", "--fail", "--silent", "--noproxy", "*", f"http://127.0.0.1:{port + 1}/readyz"]
    while subprocess.run(probe, capture_output=True).returncode:
        time.sleep(0.1)


def fill(options, source: Program, java_options: str) -> None:
    shutil.rmtree(options.dir / "receiver", ignore_errors=True)
    started, source_before = time.monotonic(), source.copy_cpu_nanos()
    with listener(options, "receiver", RECEIVER_PORT, RECEIVER_PORT, java_options) as receiver:
        copy = receiver.await_line(r"copies the checkpoint at \d+ from (\S+): (\d+) bytes")
        size, begun, receiver_before = int(copy[2]), time.monotonic(), receiver.copy_cpu_nanos()
        receiver.await_line("installed the checkpoint")
        seconds = time.monotonic() - begun
        sending = (source.copy_cpu_nanos() - source_before) / size
        receiving = (receiver.copy_cpu_nanos() - receiver_before) / size
        await_ready(RECEIVER_PORT)
        say(f"{size / 1e6:.0f} MB from {copy[1]} at {size / 1e6 / seconds:.0f} MB/s;"
            f" {sending:.2f} ns a byte to send, {receiving:.2f} to receive;"
            f" ready in {time.monotonic() - started:.1f} s. {java_options}")
    shutil.rmtree(options.dir / "receiver")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--cluster", type=Path, required=True, help="the folder that init wrote")
    parser.add_argument("--seed", required=True)
    parser.add_argument("--keys", type=int, required=True)
    parser.add_argument("--reads", type=int, default=20_000)
    parser.add_argument("--writes", type=int, default=20_000, help="0 for no traffic at all")
    parser.add_argument("--seconds", type=int, default=50, help="of traffic, kept in timeline.csv")
    parser.add_argument("--round-trip-ms", type=int, default=0, help="to the source")
    parser.add_argument("--run", action="append", metavar="JAVA_OPTIONS", help="once for each run")
    options = parser.parse_args()
    java_options = os.environ.get("QUARRY_META_JAVA_OPTS", "")
    threading.Thread(target=run_proxy, args=(options.round_trip_ms,), daemon=True).start()
    advertised = PROXY_PORT if options.round_trip_ms else SOURCE_PORT
    with contextlib.ExitStack() as running:
        source = running.enter_context(
            listener(options, f"source-{advertised}", SOURCE_PORT, advertised, java_options))
        await_ready(SOURCE_PORT)
        if options.writes:
            traffic = running.enter_context(Program(options.dir / "bench.log", [
                "bench", "-s", options.seed, "--credentials", options.cluster / "admin",
                "--ledgerview", "none", "--keys", options.keys, "--reads", options.reads,
                "--writes", options.writes, "--connections", 16, "--warm-up", 10,
                "--seconds", options.seconds, "--timeline", options.dir / "timeline.csv"], ""))
            traffic.await_line("Running")
            time.sleep(18)
        for run in options.run or [""]:
            fill(options, source, f"{java_options} {run}")
        if options.writes:
            traffic.process.wait()


if __name__ == "__main__":
    main()
