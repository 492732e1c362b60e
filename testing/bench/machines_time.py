"""Says where the machines' time went between two moments, from the results that machines.py left."""
import statistics
from pathlib import Path

from machines_report import rate, read_samples, waits

THREADS_SHOWN = 8
RATES = ("reads_total", "refused_reads_total", "pages_read_total", "writes_total", "OutSegs", "disk_reads",
         "disk_written_bytes", "peer_sent_bytes_total", "snapshot_received_bytes_total")


def describe(parser):
    parser.add_argument("folder", type=Path, help="holds every machine's results, at any depth")
    parser.add_argument("start_at", type=int, metavar="EPOCH_SECONDS")
    parser.add_argument("seconds", type=int)
    parser.add_argument("--each", action="store_true", help="each machine, and not its role's mean")


def role_of(name, samples, seconds):
    if not name.startswith("voter"):
        return name.partition("-")[0]
    return "leader" if samples.get(seconds, {}).get("is_leader") else "follower"


def summary(group, seconds):
    def mean(name):
        return statistics.mean(rate(samples, name, 0, seconds) for samples in group)

    ticks = mean("ticks")
    share = {name: 100 * mean(f"{name}_ticks") / ticks for name in ("kernel", "disk_wait", "stolen", "idle")}
    share["user"] = 100 - share["kernel"] - share["stolen"] - share["idle"]
    share["idle"] -= share["disk_wait"]
    names = {name.removeprefix("thread_") for samples in group for second in range(seconds + 1)
             for name in samples.get(second, {}) if name.startswith("thread_")}
    busiest = sorted(((mean(f"thread_{name}"), name) for name in names), reverse=True)[:THREADS_SHOWN]
    return ["% of the cores: " + ", ".join(f"{name} {value:.0f}" for name, value in share.items())
            + f"; the disk was busy for {mean('disk_busy_ms') / 10:.0f}%",
            "cores running (queued): "
            + ", ".join(f"{name} {ran:.2f} ({mean(f'queued_{name}'):.2f})" for ran, name in busiest),
            "a second: " + ", ".join(f"{name} {value:,.0f}" for name in RATES if (value := mean(name)))]


def shares(args, _):
    machines, groups = read_samples(args.folder, args.start_at), {}
    for name, samples in machines.items():
        if rate(samples, "ticks", 0, args.seconds):
            groups.setdefault(name if args.each else role_of(name, samples, args.seconds), []).append(samples)
    for label, group in sorted(groups.items()):
        print(f"{label} ({len(group)})", *summary(group, args.seconds), sep="\n  ")
    print(f"Mean waits at listeners, in ms: {waits(machines, 0, args.seconds)}")
