"""Whole programs, each in a process of its own, that find the endpoint and key in the environment."""

import os
import re
import subprocess
import sys
import textwrap

import pytest
from cluster import KEY, ROOT

PRELUDE = """
import sys, quarry_meta, s3fs
bucket = sys.argv[1]
send = s3fs.S3FileSystem._call_s3

async def without_listings(self, method, *args, **kwargs):
    assert isinstance(self, quarry_meta.QuarryFileSystem) and method != "list_objects_v2", method
    return await send(self, method, *args, **kwargs)

s3fs.S3FileSystem._call_s3 = without_listings
"""


@pytest.fixture
def run(cluster):
    def run(program, bucket):
        environment = {**os.environ, "AWS_ENDPOINT_URL": cluster.proxy, "AWS_CA_BUNDLE": cluster.ca_file,
                       "AWS_ACCESS_KEY_ID": KEY["key"], "AWS_SECRET_ACCESS_KEY": KEY["secret"]}
        ended = subprocess.run([sys.executable, "-W", "ignore::DeprecationWarning", "-c",
                                PRELUDE + textwrap.dedent(program), bucket],
                               env=environment, capture_output=True, text=True, timeout=180)
        assert (ended.returncode, ended.stderr) == (0, "")

    return run


def test_pandas_dask_and_pyarrow_need_only_the_scheme(run, bucket):
    run("""
        import dask.dataframe, pandas, pyarrow.dataset
        frame = pandas.DataFrame({"day": [1, 1, 2, 3], "cents": [10, 20, 30, 40]})
        url = f"quarry://{bucket}/sales"
        frame.to_parquet(url, partition_cols=["day"])
        frame.to_csv(f"{url}.csv")
        assert pandas.read_parquet(url).cents.sum() == pandas.read_csv(f"{url}.csv").cents.sum() == 100
        cents = dask.dataframe.read_parquet(url).cents
        assert cents.sum().compute(scheduler="processes", num_workers=1) == 100
        assert dask.dataframe.read_parquet(f"{url}/day=[12]/*.parquet").cents.sum().compute() == 60
        fs = quarry_meta.QuarryFileSystem()
        assert pyarrow.dataset.dataset(f"{bucket}/sales", filesystem=fs).count_rows() == 4
    """, bucket)


def test_the_guides_programs_run(run, bucket):
    programs = re.findall(r"```python\n(.*?)```", (ROOT / "docs/guides/python.md").read_text(), re.DOTALL)
    table = 'import pandas; pandas.DataFrame({"a": [1]}).to_parquet("quarry://lake/sales/day=1/a.parquet")'
    run("\n".join([table, *programs, "assert objects[0].size"]).replace("lake", bucket), bucket)


def test_after_register_s3_paths_use_it(run, bucket):
    run("""
        import dask.dataframe, pandas
        quarry_meta.register()
        for day in range(3):
            pandas.DataFrame({"cents": [day]}).to_csv(f"s3://{bucket}/day={day}/a.csv")
        assert dask.dataframe.read_csv(f"s3a://{bucket}/*/*.csv").cents.sum().compute() == 3
    """, bucket)


def test_children_use_what_they_inherit_and_leave_the_parents_connections_alone(cluster, run, table):
    run(f"""
        import aiohttp, gc, os
        connections = 0
        connect = aiohttp.TCPConnector._create_connection

        async def counted(*args, **kwargs):
            global connections
            connections += 1
            return await connect(*args, **kwargs)

        aiohttp.TCPConnector._create_connection = counted
        aiohttp.TCPConnector._cleanup = lambda self: None  # None is closed as idle.
        nodes = quarry_meta.Nodes({cluster.address("listener-1")!r}, {str(cluster.tenant)!r})
        clients = [quarry_meta.Client(), quarry_meta.Client(nodes)]
        fs = quarry_meta.QuarryFileSystem(use_listings_cache=False)

        def read():
            key = {table[1][7]!r}
            assert [client.stat(bucket, key).size for client in clients] == [7, 7]
            assert fs.size(f"{{bucket}}/{{key}}") == 7

        read()
        before = connections
        for use in (True, False):
            with clients[0].snapshot(bucket) as snapshot:
                if not (child := os.fork()):
                    if use:
                        read()
                        assert connections >= before + 3
                        clients[0].close()
                    del clients, fs
                    gc.collect()
                    sys.exit()
                assert os.waitpid(child, 0)[1] == 0
                assert snapshot.stat("missing") is None
            read()
        assert connections == before
    """, table[0])
