"""Each request of each call fails in turn. The call must raise, or give the answer that it gives in calm."""

import asyncio
import itertools
import pickle
from functools import partial
from types import SimpleNamespace

import fsspec
import pytest
from aiobotocore.httpsession import AIOHTTPSession
from botocore.exceptions import ReadTimeoutError
from cluster import KEY
from s3fs import S3FileSystem

from quarry_meta import QuarryFileSystem, _calls

KEYS = ["d/a.csv", "d/b.txt", "d/e/c.csv"]
CALLS = {
    "ls": lambda fs, b: fs.ls(f"{b}/d"),
    "ls of a file": lambda fs, b: fs.ls(f"{b}/d/a.csv"),
    "walk": lambda fs, b: list(fs.walk(b)),
    "walk that omits": lambda fs, b: list(fs.walk(b, on_error="omit")),
    "find": lambda fs, b: fs.find(f"{b}/d"),
    "find of a file": lambda fs, b: fs.find(f"{b}/d/a.csv", maxdepth=1),
    "find to a depth": lambda fs, b: fs.find(f"{b}/d", maxdepth=2, withdirs=True),
    "find with a prefix": lambda fs, b: fs.find(b, maxdepth=3, prefix="d"),
    "glob": lambda fs, b: fs.glob(f"{b}/*/*/*.csv"),
    "glob at any depth": lambda fs, b: fs.glob(f"{b}/**/*.csv"),
    "glob of a name": lambda fs, b: fs.glob(f"{b}/d/a.csv"),
    "expand_path": lambda fs, b: fs.expand_path(f"{b}/d/*", recursive=True),
    "du": lambda fs, b: fs.du(f"{b}/d"),
    "du to a depth": lambda fs, b: fs.du(b, maxdepth=3),
    "tree": lambda fs, b: fs.tree(f"{b}/d"),
    "exists": lambda fs, b: fs.exists(f"{b}/d/e"),
    "exists of a bucket": lambda fs, b: fs.exists(b),
    "lexists": lambda fs, b: fs.lexists(b),
    "isfile": lambda fs, b: fs.isfile(f"{b}/d/a.csv"),
    "isdir": lambda fs, b: fs.isdir(f"{b}/d"),
    "isdir of a bucket": lambda fs, b: fs.isdir(b),
    "info": lambda fs, b: fs.info(f"{b}/d")["type"],
    "sizes": lambda fs, b: fs.sizes([f"{b}/d/a.csv", f"{b}/d/e"]),
    "cat": lambda fs, b: fs.cat(f"{b}/d/*.*"),
    "cat that omits": lambda fs, b: fs.cat([f"{b}/d/a.csv", f"{b}/d/gone"], on_error="omit"),
    "open": lambda fs, b: fs.read_text(f"{b}/d/a.csv"),
    "mapper": lambda fs, b: ("a.csv" in fs.get_mapper(f"{b}/d"), list(fs.get_mapper(f"{b}/d"))),
    "mapper that omits": lambda fs, b: fs.get_mapper(f"{b}/d").getitems(["a.csv", "gone"], on_error="omit"),
}
WRITES = {
    "copy": lambda fs, b: fs.copy(f"{b}/d/*.csv", f"{b}/to/"),
    "mv": lambda fs, b: fs.mv(f"{b}/d/e", f"{b}/to", recursive=True),
    "rm": lambda fs, b: fs.rm(f"{b}/*/*.csv"),
}


def refusal(status, code):
    async def body():
        return f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode()

    class Reply(SimpleNamespace):
        content = property(lambda self: body())

    return Reply(status_code=status, headers={}, raw=None)


def one_attempt(retried, attempt, timeout, deadline, attempts):
    return retried(attempt, timeout, deadline, 1)


def time_out():
    raise ReadTimeoutError(endpoint_url="injected")


def close_the_pool():
    raise asyncio.CancelledError


FAILURES = [lambda: refusal(503, "ServiceUnavailable"), lambda: refusal(403, "ExpiredToken"), time_out,
            close_the_pool]


@pytest.fixture(params=list(itertools.product([None, True], [True, False])), ids=str)
def trials(request, cluster, bucket, monkeypatch):
    """Gives a call's outcome in calm, and then each that it has after a failure, unless it raises."""
    cache, listeners = request.param
    store = S3FileSystem(endpoint_url=cluster.store, **KEY, use_listings_cache=False)
    store.pipe({f"{bucket}/{key}": b"data" for key in KEYS})
    options = cluster.options(config_kwargs={"retries": {"total_max_attempts": 1}})
    fs = QuarryFileSystem(**options, use_listings_cache=cache)
    if not listeners:
        monkeypatch.setattr(fs, "_read", lambda bucket, read: asyncio.sleep(0))
    fs.retries = 1
    monkeypatch.setattr(_calls, "_retried", partial(one_attempt, _calls._retried))
    send = AIOHTTPSession.send
    state = SimpleNamespace(sent=0, fails=lambda number: False, failure=None)

    async def faulty(self, request):
        if request.url.startswith(cluster.proxy):
            state.sent += 1
            if state.fails(state.sent):
                return state.failure()
        return await send(self, request)

    monkeypatch.setattr(AIOHTTPSession, "send", faulty)

    def outcome(call, writes):
        fs.invalidate_cache()
        fs._routing = None
        state.sent = 0
        try:
            answer = call(fs, bucket)
            return store.find(bucket) if writes else answer
        finally:
            if writes:
                left = {path.rpartition("/")[2] for path in store.find(bucket)}
                assert left >= {"b.txt", "c.csv"}
                store.rm(f"{bucket}/*", recursive=True)
                store.pipe({f"{bucket}/{key}": b"data" for key in KEYS})

    def run(call, writes=False):
        state.fails = lambda number: False
        yield outcome(call, writes)
        for first, state.failure in itertools.product(range(1, state.sent + 1), FAILURES):
            for state.fails in (lambda number: number == first, lambda number: number >= first):
                try:
                    yield outcome(call, writes)
                except (OSError, ReadTimeoutError) as error:
                    assert not isinstance(error, FileNotFoundError)

    return run


def test_a_failed_request_changes_no_answer(trials):
    for name, call in CALLS.items():
        calm, *others = trials(call)
        assert calm, name
        assert others == [calm] * len(others), name


def test_a_write_that_raises_nothing_has_done_all_of_its_work(trials):
    for name, call in WRITES.items():
        calm, *others = trials(call, writes=True)
        assert others == [calm] * len(others), name


@pytest.mark.parametrize("change", [lambda mapper: mapper.clear(), lambda mapper: mapper.__delitem__("a"),
                                    lambda mapper: mapper.pop("a")])
def test_a_mapper_raises_the_error_of_a_removal(fs, bucket, monkeypatch, change):
    async def refuse(*args, **kwargs):
        raise PermissionError("injected")

    mapper = pickle.loads(pickle.dumps(fs.get_mapper(f"{bucket}/d")))
    mapper.clear()
    mapper["a"] = b"data"
    with monkeypatch.context() as patch, pytest.raises(PermissionError, match="injected"):
        patch.setattr(S3FileSystem, "_bulk_delete", refuse)
        change(mapper)
    change(mapper)
    assert list(mapper) == []


def test_the_mapper_of_a_url_raises_it_too(cluster, bucket, monkeypatch):
    async def refuse(*args, **kwargs):
        raise PermissionError("injected")

    mapper = fsspec.get_mapper(f"quarry://{bucket}/d", **cluster.options())
    monkeypatch.setattr(S3FileSystem, "_bulk_delete", refuse)
    with pytest.raises(PermissionError):
        del mapper["a"]


def test_the_mappers_of_other_file_systems_are_left_alone(stock):
    for mapper in fsspec.get_mapper("memory://d"), stock.get_mapper("bucket/d"):
        assert type(pickle.loads(pickle.dumps(mapper))) is type(mapper) is fsspec.FSMap


def test_a_key_that_a_batch_did_not_delete_is_an_error(fs, bucket, monkeypatch):
    async def refuses_one(self, method, *args, **kwargs):
        return {"Errors": [{"Key": "a", "Code": "InternalError"}]}

    monkeypatch.setattr(S3FileSystem, "_call_s3", refuses_one)
    with pytest.raises(OSError, match="InternalError"):
        fs.rm(f"{bucket}/a")
