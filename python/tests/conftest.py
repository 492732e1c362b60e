import itertools
import os

import pytest
from cluster import KEY, WHOLE_HEADERS, Cluster
from s3fs import S3FileSystem

from quarry_meta import Client, Nodes, QuarryFileSystem, S3Endpoint

for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
    del os.environ[name]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1",
                  AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull)
BUCKET_NUMBERS = itertools.count()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def new_bucket(cluster):
    """Makes a bucket of records without data. The size of each is its place among the keys."""
    def make(keys=(), complete=True):
        bucket = f"t-{next(BUCKET_NUMBERS)}"
        cluster.call("create-bucket", bucket=bucket, complete=complete)
        cluster.put(bucket, ({"key": key, "size": size, "etag": f"{size:032x}", **WHOLE_HEADERS}
                             for size, key in enumerate(keys)))
        return bucket

    return make


@pytest.fixture(scope="session")
def table(new_bucket):
    """A bucket and its keys, which fill many pages and ranges."""
    keys = [f"table/day={day:02}/hour={hour}/part-{part:03}.csv"
            for day in range(30) for hour in range(10) for part in range(100)]
    return new_bucket(keys), keys


@pytest.fixture
def bucket(cluster):
    """An empty bucket that the store has made, for objects with data."""
    name = f"t-{next(BUCKET_NUMBERS)}"
    S3FileSystem(endpoint_url=cluster.store, **KEY).mkdir(name)
    return name


@pytest.fixture
def fs(cluster):
    return QuarryFileSystem(**cluster.options())


@pytest.fixture
def cached(cluster):
    return QuarryFileSystem(**cluster.options(use_listings_cache=True))


@pytest.fixture
def stock(cluster):
    return S3FileSystem(**cluster.options())


@pytest.fixture
def s3_calls(monkeypatch):
    """The S3 operations that any QuarryFileSystem has sent."""
    calls = []
    call_s3 = QuarryFileSystem._call_s3

    async def record(self, method, *args, **kwargs):
        calls.append(method)
        return await call_s3(self, method, *args, **kwargs)

    monkeypatch.setattr(QuarryFileSystem, "_call_s3", record)
    return calls


@pytest.fixture
def proxy(cluster):
    return S3Endpoint(cluster.proxy, ca_file=cluster.ca_file, **KEY)


@pytest.fixture(params=["proxy", "nodes"])
def endpoint(request, cluster, proxy):
    listeners = [cluster.address("listener-1"), cluster.address("listener-2")]
    return proxy if request.param == "proxy" else Nodes(listeners, cluster.tenant)


@pytest.fixture
def client(endpoint):
    with Client(endpoint) as client:
        yield client
