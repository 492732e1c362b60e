"""Writes a partitioned Parquet table to the store at $AWS_ENDPOINT_URL, and queries it."""

import os

import pyarrow
from pyarrow import dataset, fs

s3 = fs.S3FileSystem(
    endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1", allow_bucket_creation=True,
    access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"])
s3.create_dir("lake")

ids = range(1_000_000)
orders = pyarrow.table({"id": ids, "day": [n % 7 for n in ids], "cents": [n % 1000 for n in ids]})
dataset.write_dataset(
    orders, "lake/orders", filesystem=s3, format="parquet", partitioning=["day"], partitioning_flavor="hive",
    existing_data_behavior="delete_matching")

table = dataset.dataset("lake/orders", filesystem=s3, partitioning="hive")
cents = table.to_table(columns=["cents"])["cents"].to_pylist()
print(f"{len(table.files)} files, {len(cents):,} orders, {sum(cents):,} cents")
