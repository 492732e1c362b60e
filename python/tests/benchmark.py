"""Times QuarryFileSystem and stock s3fs through the proxy, with 1 ms round trips, and checks each answer:

    testing/spark/delayed python python/tests/benchmark.py [--days N] [--without-stock] [CASE...]

The table has 2,000 files for each day, in 20 folders. Each case runs in a new process, on a file system
that has connected and has an empty cache. Stock s3fs takes minutes of one core for a case, so its cases
run side by side, after the package's have run one at a time.
"""

import argparse
import multiprocessing
import os
import random
import secrets
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cluster import WHOLE_HEADERS, Cluster
from s3fs import S3FileSystem

from quarry_meta import QuarryFileSystem

BUCKET = "t-lake"
TABLE = f"{BUCKET}/table"
FOLDER = f"{TABLE}/day=000/hour=03"
# Stock s3fs would take half an hour for a million, so its time is scaled up from this many.
STOCK_STATS = 20_000
# For the listeners' compilers.
WARM_UP = ("find", "du", "glob", "stat-all", "glob-folders", "info", "ls-100")


def where(files, text):
    return [name for name in files if text in name]


def folders(files, depth):
    return sorted({"/".join(name.split("/")[:depth]) for name in files})


# Each case has a call, and its right answer. Both are given the sizes of the files, by name.
LARGE = {
    "find": (lambda fs, files: fs.find(TABLE), list),
    "du": (lambda fs, files: fs.du(TABLE), lambda files: sum(files.values())),
    "glob": (lambda fs, files: fs.glob(f"{TABLE}/day=*/hour=03/*.parquet"),
             lambda files: where(files, "hour=03")),
    "stat-all": (lambda fs, files: fs.sizes(list(files)), lambda files: list(files.values())),
    "glob-all": (lambda fs, files: fs.glob(f"{TABLE}/**/*.parquet"), list),
    "glob-folders": (lambda fs, files: fs.glob(f"{TABLE}/*/*"), lambda files: folders(files, 4)),
    "glob-then-size": (lambda fs, files: [fs.size(name) for name in fs.glob(f"{TABLE}/day=00*/*/*.parquet")],
                       lambda files: [files[name] for name in where(files, "day=00")]),
    "du-each": (lambda fs, files: fs.du(TABLE, total=False), dict),
    "find-depth-3": (lambda fs, files: fs.find(TABLE, maxdepth=3), list),
}
SMALL = {
    "info": (lambda fs, files: fs.info(next(iter(files)))["size"], lambda files: next(iter(files.values()))),
    "missing": (lambda fs, files: fs.exists(f"{FOLDER}/missing"), lambda files: False),
    "ls-100": (lambda fs, files: fs.ls(FOLDER), lambda files: where(files, FOLDER)),
    "find-2000": (lambda fs, files: fs.find(f"{TABLE}/day=000"), lambda files: where(files, "day=000")),
    "du-100": (lambda fs, files: fs.du(FOLDER), lambda files: sum(map(files.get, where(files, FOLDER)))),
    "glob-100": (lambda fs, files: fs.glob(f"{FOLDER}/*.parquet"), lambda files: where(files, FOLDER)),
    "glob-20-folders": (lambda fs, files: fs.glob(f"{TABLE}/day=000/hour=*"),
                        lambda files: folders(where(files, "day=000"), 4)),
}


def table(days, seed):
    rng = random.Random(seed)
    return {f"{TABLE}/day={day:03}/hour={hour:02}/part-{part:05}-{rng.getrandbits(64):016x}.snappy.parquet":
            rng.randrange(10**6, 10**8) for day in range(days) for hour in range(20) for part in range(100)}


def seconds(kind, options, case, days, seed):
    call, answer = {**LARGE, **SMALL}[case]
    files = table(days if case in LARGE else 1, seed)
    scale = 1
    if case == "stat-all" and kind is S3FileSystem and len(files) > STOCK_STATS:
        scale = len(files) / STOCK_STATS
        files = dict(random.sample(list(files.items()), STOCK_STATS))
    fs = kind(**options)
    fs.ls(TABLE)
    times = []
    for _ in range(1 if case in LARGE else 51):
        fs.invalidate_cache()
        began = time.perf_counter()
        given = call(fs, files)
        times.append(time.perf_counter() - began)
        assert given == answer(files), f"{kind.__name__} gave a wrong answer to {case}"
    return scale * statistics.median(times)


def measure(kind, at_once, options, cases, *table_arguments):
    with ProcessPoolExecutor(at_once, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        runs = {case: pool.submit(seconds, kind, options, case, *table_arguments) for case in cases}
        return {case: run.result() for case, run in runs.items()}


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--days", type=int, default=500)
    parser.add_argument("--without-stock", action="store_true")
    parser.add_argument("cases", nargs="*", default=[*LARGE, *SMALL])
    arguments = parser.parse_args()
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1", no_proxy="*")
    shape = arguments.days, secrets.randbits(32)
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), "10.9.0.1", "2g") as cluster:
        cluster.call("create-bucket", bucket=BUCKET, complete=True)
        cluster.put(BUCKET, ({"key": name.partition("/")[2], "size": size, "etag": secrets.token_hex(16),
                              "modifiedMs": random.randrange(10**12, 17 * 10**11), **WHOLE_HEADERS}
                             for name, size in table(*shape).items()))
        options, cases = cluster.options(), arguments.cases
        measure(QuarryFileSystem, 4, options, WARM_UP, *shape)
        ours = measure(QuarryFileSystem, 1, options, cases, *shape)
        stock = {}
        if not arguments.without_stock:
            stock = measure(S3FileSystem, len(LARGE), options, LARGE.keys() & cases, *shape)
            stock |= measure(S3FileSystem, 1, options, SMALL.keys() & cases, *shape)
    for case in cases:
        beside = f"s3fs {1000 * stock[case]:11.1f} ms {stock[case] / ours[case]:7.1f}x" if stock else ""
        print(f"{case:16}{1000 * ours[case]:9.1f} ms   {beside}")


if __name__ == "__main__":
    main()
