"""On seeded namespaces of awkward keys, each call gives what stock s3fs gives, or fails as it does."""

import logging
import random

import pytest
from cluster import WHOLE_HEADERS
from s3fs import S3FileSystem

from quarry_meta import QuarryFileSystem

NAMES = ["a", "a", "b", "b", "ab", "a.b", "a-", "a0", "a b", "a+b", "a%2F", "é", "\U0001F600", "\uFF21", "",
         ".", "..", "*", "[a]", "{a,b}", "a\\b", "a?", "x=1", "a\nb", "<&>", "\"", "a_$folder$"]
WILDCARDS = ["*", "*", "*", "**", "**", "a*", "*b", "?", "a?", "??*", "[ab]", "[!a]*", "[a-b]*", "a[!x]b",
             "a[+-0]b", "[é]", "[*]", "[[]a]", "[]a]*", "[!]]", "[b-a]", "[", "[]", "{a,b}*", "*\\*", "[^a]*"]


def namespace(rng):
    keys = {"/".join(rng.choices(NAMES, k=rng.randint(1, 4))) for _ in range(50)}
    for key in sorted(keys):  # Markers, and files with the names of directories.
        if rng.random() < 0.3:
            keys.add(key.rpartition("/")[0] + rng.choice(["", "/"]))
    return sorted(keys - {""})


def record(rng, key):
    headers = rng.choice([WHOLE_HEADERS] * 3 + [{}, {"contentType": "a/b"}, {
        "contentType": "a/b", "userMetadata": {":headers": "whole", ":x-amz-version-id": "v1"}}])
    return {"key": key, "size": rng.randrange(1 << 40), "etag": rng.choice(["9e107d9d", "ab-2", "", "é"]),
            "modifiedMs": rng.randrange(1, 1_700_000_000_000), **headers,
            "storageClass": rng.choice(["STANDARD", "STANDARD_IA"])}


def calls(rng, bucket, keys):
    def names():
        parts = rng.choice(keys).split("/")
        return parts[:rng.randint(0, len(parts))] + rng.choice([[], [], [], [rng.choice(NAMES)]])

    def path():
        return rng.choice(["", "s3://"]) + "/".join([bucket, *names()]) + rng.choice(["", "", "/"])

    def pattern():
        parts = [rng.choice(WILDCARDS) if rng.random() < 0.6 else name for name in names()]
        parts += rng.choices(WILDCARDS, k=rng.randint(0, 1))
        return "/".join([bucket, *parts]) + rng.choice(["", "", "", "/"])

    for _ in range(12):
        yield "ls", path(), {"detail": rng.random() < 0.7}
        yield "find", path(), {"detail": True, "withdirs": rng.random() < 0.5}
        yield "find", path(), {"detail": True, "withdirs": rng.random() < 0.5, "maxdepth": rng.randint(1, 2)}
        yield "find", path(), {"prefix": "a", "withdirs": rng.random() < 0.5}
        yield "du", path(), rng.choice([{}, {}, {}, {"total": False}, {"maxdepth": 1}, {"withdirs": True}])
        yield "sizes", [f"{bucket}/{key}" for key in rng.sample(keys, 3)] + [path()], {}
        for method in ("info", "info", "exists", "isdir", "isfile"):
            yield method, path(), {}
        for _ in range(6):
            yield "glob", pattern(), rng.choice(
                [{"detail": True}] * 5 + [{}, {"maxdepth": 2}, {"withdirs": False}])


def outcome(fs, method, argument, options):
    try:
        answer = getattr(fs, method)(argument, **options)
    except Exception as error:
        return type(error)
    return list(answer.items()) if method in ("find", "glob") and isinstance(answer, dict) else answer


@pytest.mark.parametrize("seed", range(6))
def test_every_read_equals_that_of_s3fs(cluster, new_bucket, caplog, seed):
    caplog.set_level(logging.DEBUG, "quarry_meta")
    rng = random.Random(seed)
    keys = namespace(rng)
    bucket = new_bucket()
    cluster.put(bucket, [record(rng, key) for key in keys])
    # With its cache, s3fs takes a file for the directory of the same name, depending on earlier calls.
    options = cluster.options(use_listings_cache=False)
    ours, stock = QuarryFileSystem(**options), S3FileSystem(**options)
    for call in calls(rng, bucket, keys):
        expected = outcome(stock, *call)
        # s3fs stumbles over some of these keys, and over a pattern below a file.
        if expected not in (IndexError, KeyError):
            assert outcome(ours, *call) == expected, call
    assert "uses plain s3fs" not in caplog.text


def test_each_wildcard_matches_what_it_does_in_s3fs(cluster, fs, new_bucket):
    bucket = new_bucket([*(f"d/{name}" for name in set(NAMES)), "d/a/b", "d/[", "d/[]", "d/]", "d/^", "d/c"])
    stock = S3FileSystem(**cluster.options(use_listings_cache=False))
    for wildcard in sorted(set(WILDCARDS)):
        for pattern in (f"{bucket}/*/{wildcard}", f"{bucket}/**/{wildcard}"):
            assert fs.glob(pattern) == stock.glob(pattern), pattern


@pytest.mark.parametrize("seed", range(3))
def test_what_find_caches_changes_no_later_listing(cluster, cached, new_bucket, seed):
    fs = cached
    bucket = new_bucket(key for key in namespace(random.Random(seed)) if not key.startswith("/"))
    stock = S3FileSystem(**cluster.options(use_listings_cache=False))
    for options in ({"maxdepth": 3}, {"withdirs": True}):
        fs.invalidate_cache()
        assert fs.find(bucket, **options) == stock.find(bucket, **options)
        for name in fs.dircache:
            assert fs.ls(name, detail=True) == stock.ls(name, detail=True), name
        assert fs.find(bucket, withdirs=True) == stock.find(bucket, withdirs=True)


@pytest.mark.parametrize("seed", range(3))
def test_with_the_cache_reads_between_writes_equal_those_of_s3fs(cluster, cached, bucket, seed):
    fs = cached
    rng = random.Random(seed)
    stock = S3FileSystem(**cluster.options(use_listings_cache=False))
    folders = [bucket, f"{bucket}/d", f"{bucket}/d/e", f"{bucket}/g"]
    files = [f"{folder}/f{number}" for folder in folders for number in range(2)]
    writes = [lambda file: fs.pipe(file, b"x" * rng.randrange(100)), fs.touch, fs.rm_file,
              lambda file: fs.open(file, "wb").close(), lambda file: fs.exists(file) and fs.rm(file)]
    for step in range(60):
        file = rng.choice(files)
        rng.choice(writes)(file)
        assert outcome(fs, "size", file, {}) == outcome(stock, "size", file, {}), step
        folder = rng.choice(folders)
        call = rng.choice([("glob", f"{folder}/f*", {}), ("glob", f"{bucket}/*/f?", {}), ("ls", folder, {}),
                           ("glob", f"{folder}/**/f1", {}), ("find", folder, {}), ("du", folder, {})])
        assert outcome(fs, *call) == outcome(stock, *call), (step, call)


@pytest.mark.parametrize("pattern", ["d/p*", "p*", "d/e/p?", "d*/**/p*", "**/p*", "d/**", "d/e/**", "d*/p*"])
def test_a_glob_hides_no_later_write_that_s3fs_shows(cluster, cached, stock, new_bucket, pattern):
    fs = cached
    keys = ["p0", "d/p1", "d/e/p2"]
    bucket = new_bucket(keys)
    assert fs.glob(f"{bucket}/{pattern}") == stock.glob(f"{bucket}/{pattern}")
    for key in keys:
        cluster.call("delete", bucket=bucket, key=key)
    for key in [*keys, "d", "d/e"]:
        assert stock.exists(f"{bucket}/{key}") or not fs.exists(f"{bucket}/{key}"), key


def test_large_listings_equal_those_of_s3fs_and_use_no_s3(cluster, fs, table, s3_calls):
    bucket, keys = table
    stock = S3FileSystem(**cluster.options(use_listings_cache=False))
    assert fs.find(bucket, detail=True, withdirs=True) == stock.find(bucket, detail=True, withdirs=True)
    for pattern in ("day=0[1-3]/*/*.csv", "*/hour=[12]", "day=1*/**/*07.csv", "*/*/", "day=29*/**"):
        pattern = f"{bucket}/table/{pattern}"
        assert fs.glob(pattern, detail=True) == stock.glob(pattern, detail=True)
    fs.invalidate_cache()
    assert fs.du(f"{bucket}/table") == sum(range(len(keys)))
    assert fs.sizes([f"s3://{bucket}/{key}" for key in keys]) == list(range(len(keys)))
    assert fs.info(f"{bucket}/{keys[5]}") == stock.info(f"{bucket}/{keys[5]}", refresh=True)
    assert fs.isdir(f"{bucket}/table/day=03") and not fs.exists(f"{bucket}/tab")
    assert s3_calls == []
