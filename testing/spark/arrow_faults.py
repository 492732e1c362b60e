"""pyarrow's part of testing/spark/faults. It prints its verdicts as Faults.java does."""

import itertools
import os
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow
from pyarrow import dataset, fs

S3 = fs.S3FileSystem(
    endpoint_override="https://127.0.0.1", region=os.environ["AWS_REGION"],
    access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    allow_bucket_creation=True, allow_delayed_open=True)
NAMES = ["a b", "a+b", "a%2Fb", "a&<b>", "a'\"", "a#b", "a=b", "é", "\uff5e", "😀", "a", "a.b", "a0"]
# Two pages of keys that need escaping, or that sort differently in UTF-8 and UTF-16.
ODD = {f"odd/{folder}/{name}{size}": size
       for folder in NAMES for name in NAMES for size in range(1, 8)}


def put(key):
    with S3.open_output_stream("lake/" + key) as out:
        out.write(bytes(ODD[key]))


def prepare():
    S3.create_dir("lake")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(put, ODD))
    Path("odd.txt").write_text("".join(f"/{key} {size}\n" for key, size in ODD.items()), "utf-8")


def expect(name, wanted, read):
    try:
        found = read()
    except FileNotFoundError as error:
        found = error
    except OSError:
        traceback.print_exc()
        print("failed", name)
        return False
    print(f"right {name}" if found == wanted else f"wrong {name} {found!r:.200}")
    return found == wanted


def files(folder):
    found = S3.get_file_info(fs.FileSelector(folder, recursive=True))
    return sorted((each.path, each.size) for each in found if each.is_file)


def ids(table):
    return sorted(dataset.dataset(table, filesystem=S3).to_table()["id"].to_pylist())


def check_table(table):
    written = []
    for commit in range(4):
        new = range(commit * 100, commit * 100 + 100)
        if not expect("parquet-write", None, lambda: dataset.write_dataset(
                pyarrow.table({"id": new, "day": [each % 3 for each in new]}), table,
                filesystem=S3, format="parquet", partitioning=["day"], partitioning_flavor="hive",
                basename_template=f"{commit}-{{i}}", existing_data_behavior="overwrite_or_ignore",
                file_visitor=lambda file: written.append((file.path, file.size)))):
            return
        expect("parquet-files", sorted(written), lambda: files(table))
        expect("parquet-rows", list(range(new.stop)), lambda: ids(table))


def check():
    odd = sorted(("lake/" + key, size) for key, size in ODD.items())
    for number in itertools.takewhile(lambda _: not Path("stop").exists(), itertools.count()):
        check_table(f"lake/pyarrow/{number}")
        expect("odd-files", odd, lambda: files("lake/odd"))


{"prepare": prepare, "check": check}[sys.argv[1]]()
