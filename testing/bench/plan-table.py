#!/usr/bin/env python3
"""Times how long pyarrow takes to plan a partitioned table, at two S3 endpoints in turn.

    plan-table.py fill BUCKET STORE_URL inventory.csv    # then: quarry-meta import inventory.csv
    plan-table.py time BUCKET STORE_URL PROXY_URL

The keys come from the usual AWS_ variables, and the trusted authority from SSL_CERT_FILE.
"""

import argparse
import csv
import io
import multiprocessing
import os
import statistics
import time

import boto3
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs as fs
import pyarrow.parquet as pq

REGION = "us-east-1"
FILES_PER_PARTITION = 100


def client(endpoint):
    return boto3.client("s3", endpoint_url=endpoint, region_name=REGION, verify=os.environ["SSL_CERT_FILE"])


def fill_partition(job):
    endpoint, bucket, partition, body = job
    s3 = client(endpoint)
    rows = []
    for file in range(FILES_PER_PARTITION):
        key = f"table/day={partition:04}/part-{file:05}.snappy.parquet"
        rows.append((bucket, key, len(body), s3.put_object(Bucket=bucket, Key=key, Body=body)["ETag"]))
    return rows


def fill(args):
    body = io.BytesIO()
    pq.write_table(pa.table({"id": [1]}), body)
    client(args.store).create_bucket(Bucket=args.bucket)
    jobs = [(args.store, args.bucket, p, body.getvalue()) for p in range(args.files // FILES_PER_PARTITION)]
    with multiprocessing.Pool(4) as pool, open(args.inventory, "w", newline="") as file:
        inventory = csv.writer(file)
        inventory.writerow(("bucket", "key", "size", "etag"))
        for rows in pool.imap(fill_partition, jobs):
            inventory.writerows(rows)


def plan(endpoint, args):
    """Returns the wall time and this process's CPU time."""
    files = fs.S3FileSystem(endpoint_override=endpoint, region=REGION)
    wall, cpu = time.perf_counter(), time.process_time()
    table = ds.dataset(args.bucket + "/table", filesystem=files, partitioning="hive")
    taken = time.perf_counter() - wall, time.process_time() - cpu
    if len(table.files) != args.files:
        raise SystemExit(f"{endpoint} has {len(table.files)} files")
    return taken


def compare(args):
    walls = {args.store: [], args.proxy: []}
    for run in range(args.runs + 1):
        for endpoint, times in walls.items():
            wall, cpu = plan(endpoint, args)
            print(f"{f'run {run}' if run else 'warm-up'}  {endpoint}  {wall:.2f} s, CPU here {cpu:.2f} s")
            if run:
                times.append(wall)
    direct, proxied = map(statistics.median, walls.values())
    print(f"medians: {direct:.2f} s direct, {proxied:.2f} s by the proxy, {direct / proxied:.1f} times")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--runs", type=int, default=5)
    commands = parser.add_subparsers(required=True)
    for name, action, last in ("fill", fill, "inventory"), ("time", compare, "proxy"):
        command = commands.add_parser(name)
        command.set_defaults(action=action)
        for argument in "bucket", "store", last:
            command.add_argument(argument)
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
