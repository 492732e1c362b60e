import asyncio
import errno
import itertools
import logging
import math
import pickle
import time

import pytest
from botocore.exceptions import ReadTimeoutError
from cluster import KEY, LIMITED_KEY, eventually
from s3fs import S3FileSystem

from quarry_meta import QuarryFileSystem, _fork, _globs, _routing
from quarry_meta._endpoints import S3Transport

KEYS = ["d/a.csv", "d/b.txt", "d/e/c.csv"]


def reads(fs, bucket):
    fs.invalidate_cache()
    return (fs.info(f"{bucket}/d/b.txt"), fs.sizes([f"{bucket}/d/b.txt", f"{bucket}/d"]), fs.du(bucket),
            fs.glob(f"{bucket}/**/*.csv"), fs.ls(f"{bucket}/d"), fs.find(bucket, detail=True))


@pytest.fixture
def json_calls(monkeypatch):
    """The operations that have been signed for listeners."""
    calls = []
    signed = S3Transport._signed

    async def record(self, call):
        request = await signed(self, call)
        calls.append(call.operation)
        return request

    monkeypatch.setattr(S3Transport, "_signed", record)
    return calls


@pytest.mark.parametrize("case", ["unmarked bucket", "limited key", "plain store"])
def test_s3fs_answers_what_listeners_do_not(cluster, new_bucket, s3_calls, caplog, case):
    bucket = new_bucket(KEYS, complete=case != "unmarked bucket")
    changes = {"limited key": LIMITED_KEY, "plain store": {"endpoint_url": cluster.store}}
    options = cluster.options(**changes.get(case, {}))
    with caplog.at_level(logging.INFO, "quarry_meta"):
        assert reads(QuarryFileSystem(**options), bucket) == reads(S3FileSystem(**options), bucket)
    assert "list_objects_v2" in s3_calls
    assert caplog.text.count(f"Bucket {bucket} uses plain s3fs") == 1


@pytest.mark.parametrize("options", [
    {"token": "temporary"}, {"anon": True}, {"version_aware": True}, {"requester_pays": True},
    {"s3_additional_kwargs": {"ExpectedBucketOwner": "1"}},
    {"s3_additional_kwargs": {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32}}])
def test_options_that_change_the_answer_leave_it_to_s3fs(cluster, new_bucket, json_calls, options):
    bucket = new_bucket(KEYS)

    def outcome(kind):
        try:
            return reads(kind(**cluster.options(**options)), bucket)
        except OSError as error:
            return type(error)

    assert outcome(QuarryFileSystem) == outcome(S3FileSystem)
    assert json_calls == []


def test_options_of_writes_leave_reads_to_listeners(cluster, new_bucket, s3_calls):
    options = cluster.options(s3_additional_kwargs={"ServerSideEncryption": "AES256", "ACL": "private"})
    assert QuarryFileSystem(**options).du(new_bucket(KEYS)) == 3
    assert s3_calls == []


def test_it_follows_a_buckets_mark(cluster, fs, new_bucket, s3_calls):
    bucket = new_bucket(KEYS)

    def uses_s3():
        s3_calls.clear()
        assert fs.du(bucket) == 3
        return bool(s3_calls)

    assert not uses_s3()
    cluster.call("update-bucket", bucket=bucket, complete=False)
    assert uses_s3()
    cluster.mark(bucket)
    eventually(lambda: not uses_s3())


def test_an_idle_jobs_first_read_after_the_mark_uses_listeners(cluster, fs, new_bucket, s3_calls):
    bucket = new_bucket(KEYS, complete=False)
    assert fs.du(bucket) == 3
    cluster.mark(bucket)
    time.sleep(_routing._RECHECK_S)
    s3_calls.clear()
    assert (fs.du(bucket), s3_calls) == (3, [])


def test_connect_protects_its_connections_from_forks(fs):
    assert id(fs.s3) in _fork._protected


def test_errors_are_those_of_s3fs(cluster, fs, table):
    stock = S3FileSystem(**cluster.options(use_listings_cache=False))
    for method in ("ls", "info", "find", "du"):
        for path in ("t-missing/a", f"{table[0]}/{'x' * 1100}", "no bucket/a", "of-another-tenant/a"):
            answers = []
            for each in (fs, stock):
                try:
                    answers.append(getattr(each, method)(path))
                except Exception as error:
                    answers.append(type(error))
            assert answers[0] == answers[1], (method, path)


def test_by_default_a_read_sees_other_jobs_writes(cluster, fs, new_bucket):
    bucket = new_bucket(KEYS)
    reads(fs, bucket)
    cluster.put(bucket, [{"key": key, "size": 9, "etag": "e"} for key in ("d/b.txt", "d/f")])
    cluster.call("delete", bucket=bucket, key="d/a.csv")
    assert fs.ls(f"{bucket}/d") == fs.glob(f"{bucket}/d/*") == [
        f"{bucket}/d/{name}" for name in ("b.txt", "e", "f")]
    assert (fs.exists(f"{bucket}/d/a.csv"), fs.size(f"{bucket}/d/b.txt")) == (False, 9)


def test_a_cached_glob_answers_the_next_call_for_each_file(cluster, cached, new_bucket, json_calls):
    bucket = new_bucket(KEYS)
    found = cached.glob(f"{bucket}/*/*.csv")
    json_calls.clear()
    assert [(cached.size(path), cached.isdir(path)) for path in found] == [(0, False)]
    assert json_calls == []
    cluster.call("delete", bucket=bucket, key="d/a.csv")
    assert cached.glob(f"{bucket}/*/*.csv", refresh=True) == []
    assert not cached.exists(found[0])


def test_find_keeps_a_listing_that_is_cached(cluster, cached, new_bucket):
    bucket = new_bucket(KEYS)
    listed = cached.ls(f"{bucket}/d")
    cluster.call("delete", bucket=bucket, key="d/a.csv")
    cached.find(bucket)
    assert cached.ls(f"{bucket}/d") == listed


def test_isdir_of_a_globs_match_is_free_once(cluster, fs, new_bucket, json_calls, monkeypatch):
    monkeypatch.setattr(_globs, "_MATCH_LASTS_S", math.inf)
    bucket = new_bucket(KEYS)
    found = fs.glob(f"{bucket}/*/*.*")
    json_calls.clear()
    assert [fs.isdir(path) for path in found] == [False, False]
    assert json_calls == []
    cluster.put(bucket, [{"key": f"{key}/below", "size": 0, "etag": "e"} for key in KEYS])
    assert fs.isdir(found[0])


def test_a_globs_match_soon_stops_answering(cluster, fs, new_bucket, monkeypatch):
    monkeypatch.setattr(_globs, "_MATCH_LASTS_S", 0)
    bucket = new_bucket(["a"])
    [found] = fs.glob(f"{bucket}/?")
    cluster.put(bucket, [{"key": "a/below", "size": 0, "etag": "e"}])
    assert fs.isdir(found)


@pytest.mark.parametrize("cache", [None, True])
@pytest.mark.parametrize("read", [lambda fs, b: fs.glob(f"{b}/*/moved", withdirs=False),
                                  lambda fs, b: fs.glob(f"{b}/*/moved"),
                                  lambda fs, b: fs.glob(f"{b}/**/moved", maxdepth=2),
                                  lambda fs, b: fs.find(b, maxdepth=2)])
def test_a_tree_is_read_at_one_moment(cluster, new_bucket, monkeypatch, cache, read):
    bucket = new_bucket(["a/moved", "a/stays", "z/stays"])
    moves = itertools.cycle([("a/moved", "z/moved"), ("z/moved", "a/moved")])
    send, one_at_a_time = S3Transport.send, asyncio.Lock()

    async def send_and_move(self, call, attempt):
        async with one_at_a_time:
            response = await send(self, call, attempt)
            source, target = next(moves)
            cluster.call("rename", bucket=bucket, key=source, to=target)
            return response

    monkeypatch.setattr(S3Transport, "send", send_and_move)
    found = read(QuarryFileSystem(**cluster.options(use_listings_cache=cache)), bucket)
    assert sum(path.endswith("moved") for path in found) == 1


def test_a_listing_that_its_caller_has_reordered_still_answers(cached, new_bucket):
    fs = cached
    bucket = new_bucket(list("abcde"))
    fs.ls(bucket, detail=True).reverse()
    assert [fs.size(f"{bucket}/{key}") for key in "abcde"] == list(range(5))


def test_find_ends_with_the_tree_however_deep_it_may_go(fs, new_bucket):
    bucket = new_bucket(KEYS)
    assert fs.find(bucket, maxdepth=math.inf) == [f"{bucket}/{key}" for key in KEYS]


def test_it_is_pickled_and_runs_in_a_callers_loop(cluster, fs, table, s3_calls):
    bucket, keys = table
    assert pickle.loads(pickle.dumps(fs)).du(bucket) == sum(range(len(keys)))

    async def main():
        inner = QuarryFileSystem(**cluster.options(asynchronous=True))
        infos = await asyncio.gather(*(inner._info(f"{bucket}/{key}") for key in keys[:100]))
        await (await inner.set_session()).close()
        return [info["size"] for info in infos]

    assert asyncio.run(main()) == list(range(100))
    assert s3_calls == []


def test_it_follows_a_new_session(cluster, new_bucket, s3_calls):
    bucket = new_bucket(KEYS)
    fs = QuarryFileSystem(**cluster.options(**LIMITED_KEY))
    assert fs.du(bucket) == 3
    fs.key, fs.secret = KEY["key"], KEY["secret"]
    fs.connect(refresh=True)
    s3_calls.clear()
    assert (fs.du(bucket), s3_calls) == (3, [])


def fail_below(monkeypatch, start, error):
    """Makes the store refuse every listing and HEAD of keys that begin so."""
    async def call(self, method, *args, **kwargs):
        if kwargs.get("Key", "").startswith(start):
            raise error
        return await call_s3(self, method, *args, **kwargs)

    async def iterdir(self, bucket, max_items=None, delimiter="/", prefix="", versions=False):
        if prefix.startswith(start):
            raise error
        async for info in list_s3(self, bucket, max_items, delimiter, prefix, versions):
            yield info

    call_s3, list_s3 = S3FileSystem._call_s3, S3FileSystem._iterdir
    monkeypatch.setattr(S3FileSystem, "_call_s3", call)
    monkeypatch.setattr(S3FileSystem, "_iterdir", iterdir)


READS_OF_A_TREE = {
    "glob": lambda fs, bucket: fs.glob(f"{bucket}/[d]/*/*.csv"),
    "walk": lambda fs, bucket: list(fs.walk(bucket)),
    "find": lambda fs, bucket: fs.find(bucket, maxdepth=3),
    "du": lambda fs, bucket: fs.du(bucket, maxdepth=3),
    "isfile": lambda fs, bucket: fs.isfile(f"{bucket}/d/e/c.csv"),
}


@pytest.mark.parametrize("number", [errno.EBUSY, errno.EACCES])
@pytest.mark.parametrize("start", ["d/", "d/e/"])
@pytest.mark.parametrize("read", READS_OF_A_TREE)
def test_an_outage_is_not_an_absence(fs, new_bucket, monkeypatch, read, start, number):
    bucket = new_bucket(KEYS, complete=False)
    fail_below(monkeypatch, start, OSError(number, "Service Unavailable"))
    with pytest.raises(OSError, match="Service Unavailable"):
        READS_OF_A_TREE[read](fs, bucket)


@pytest.mark.parametrize("read", READS_OF_A_TREE)
def test_what_is_gone_is_left_out_as_in_s3fs(fs, stock, new_bucket, monkeypatch, read):
    bucket = new_bucket(KEYS, complete=False)
    fail_below(monkeypatch, "d/e/", FileNotFoundError())
    assert READS_OF_A_TREE[read](fs, bucket) == READS_OF_A_TREE[read](stock, bucket)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="journal/bugs/glob-of-s3fs-hides-a-failed-listing.md")
def test_a_timeout_is_not_an_absence_in_stock_s3fs(stock, new_bucket, monkeypatch):
    bucket = new_bucket(KEYS, complete=False)
    fail_below(monkeypatch, "d/e/", ReadTimeoutError(endpoint_url="silent"))
    with pytest.raises(OSError):
        READS_OF_A_TREE["glob"](stock, bucket)
