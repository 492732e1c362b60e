"""s3fs, with its metadata read from listeners."""

import asyncio
import os
import re
import weakref
from bisect import bisect_left
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import suppress
from glob import has_magic
from operator import itemgetter
from typing import Any, TypeVar

import fsspec
from fsspec.asyn import get_loop, sync_wrapper
from s3fs import S3FileSystem

from . import _fork, _infos
from ._calls import Caller, in_parallel
from ._client import stat, stat_many
from ._endpoints import BUCKET_NAME
from ._globs import Glob
from ._infos import Info
from ._routing import Routing
from ._views import View, at_one_index

T = TypeVar("T")

# The listings cache holds what globs found in a directory under the key (_MATCHES, directory).
_MATCHES = "matches"
# split_path would take longer than the stat.
_PATH_OF_A_FILE = re.compile(r"(?:(?:s3a?|quarry)://)?([^/:]+)/(.*[^/])", re.DOTALL)
_name = itemgetter("name")
_process_of_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, int] = weakref.WeakKeyDictionary()


def register() -> None:
    """Makes fsspec open this process's s3:// and s3a:// paths with QuarryFileSystem."""
    for protocol in S3FileSystem.protocol:
        fsspec.register_implementation(protocol, QuarryFileSystem, clobber=True)


def _omit_if_absent(error: OSError) -> None:
    """fsspec takes every error for an absence, so an outage would look like an empty directory."""
    if not isinstance(error, (FileNotFoundError, PermissionError)):
        raise error


class QuarryFileSystem(S3FileSystem):  # type: ignore[misc]
    """An S3FileSystem, with the same options and answers, that asks listeners about complete buckets.

    Whatever listeners do not answer is left to s3fs, as are all data and all writes.
    """

    protocol = (*S3FileSystem.protocol, "quarry")
    _routing: Routing | None = None
    _pid: int

    async def _iterdir(self, bucket: str, max_items: int | None = None, delimiter: str = "/",
                       prefix: str = "", versions: bool = False) -> AsyncIterator[Info]:
        """Every listing of s3fs comes here: those of ls, find, walk and isdir, and of recursive calls."""
        listing = None
        if max_items is None and not versions:
            query = {"prefix": prefix, "delimiter": delimiter}
            listing = await self._read_whole(bucket, prefix, lambda view: view.list(query))
        if listing is None:
            async for info in super()._iterdir(bucket, max_items, delimiter, prefix, versions):
                yield info
        else:
            for info in _infos.of_listing(bucket, listing):
                yield info

    async def _find(self, path: str, maxdepth: int | None = None, withdirs: bool | None = None,
                    detail: bool = False, prefix: str = "", **kwargs: Any) -> Any:
        path = self._strip_protocol(path)
        bucket, key, _ = self.split_path(path)
        listing = None
        if not maxdepth and kwargs.keys() <= {"refresh"} and not key.startswith("/"):
            start = (key and key + "/") + (prefix or "")
            listing = await self._read_whole(bucket, start, lambda view: view.list({"prefix": start}))
        elif maxdepth and maxdepth > 1 and not (prefix or kwargs):
            await self._list_ahead(path, maxdepth)
        if listing is None:
            return await super()._find(path, maxdepth, withdirs, detail, prefix, **kwargs)
        # s3fs's own code takes quadratic time in the number of a directory's subdirectories.
        infos = _infos.of_listed(bucket, listing.objects)
        if key and not (infos or prefix):
            with suppress(FileNotFoundError):
                info = await self._info(path)
                infos = [{**info, "Key": info["name"]}]
        children = _infos.by_parent(infos)
        directories = _infos.directories_above(children, path)
        if not prefix:
            self._cache_tree(children, directories)
        if withdirs:
            infos = sorted(infos + directories, key=_name)
        return dict(zip(map(_name, infos), infos)) if detail else list(map(_name, infos))

    find = sync_wrapper(_find)

    async def _walk(self, path: str, maxdepth: int | None = None, **kwargs: Any) -> AsyncIterator[Any]:
        """fsspec passes no handler on to subdirectories, so each gets this default."""
        async for step in super()._walk(path, maxdepth, **{"on_error": _omit_if_absent, **kwargs}):
            yield step

    async def _isfile(self, path: str) -> bool:
        try:
            return bool((await self._info(path))["type"] == "file")
        except OSError as error:
            _omit_if_absent(error)
            return False

    async def _info(self, path: str, bucket: str | None = None, key: str | None = None, refresh: bool = False,
                    version_id: str | None = None) -> Info:
        path = self._strip_protocol(path)
        in_bucket, name, _ = self.split_path(path)
        whole = f"{in_bucket}/{name}"

        async def read(caller: Caller) -> Info | None:
            if found := await stat(caller, in_bucket, name):
                return _infos.of_head(in_bucket, found)
            if (await View(caller, in_bucket).first({"prefix": name.rstrip("/") + "/"})).objects:
                return {"name": whole, "type": "directory", "size": 0, "StorageClass": "DIRECTORY"}
            raise FileNotFoundError(path)

        info = None
        if name and version_id is None and (refresh or not self._is_cached(whole)):
            info = await self._read(in_bucket, read)
        return info or await super()._info(path, bucket, key, refresh, version_id)

    async def _sizes(self, paths: Iterable[str], batch_size: int | None = None) -> list[int]:
        paths = list(paths)
        keys: dict[str, list[str]] = defaultdict(list)
        places: dict[str, list[int]] = defaultdict(list)
        for place, path in enumerate(map(str, paths)):
            if "?versionId=" not in path and (parts := _PATH_OF_A_FILE.fullmatch(path)):
                bucket, key = parts.groups()
                keys[bucket].append(key)
                places[bucket].append(place)
        sizes = [-1] * len(paths)
        for bucket in keys:
            objects = await self._read(bucket, lambda caller: stat_many(caller, bucket, keys[bucket]))
            for place, found in zip(places[bucket], objects or ()):
                if found:
                    sizes[place] = found.size
        if rest := [place for place, size in enumerate(sizes) if size < 0]:
            for place, size in zip(rest, await super()._sizes([paths[place] for place in rest], batch_size)):
                sizes[place] = size
        return sizes

    async def _du(self, path: str, total: bool = True, maxdepth: int | None = None, **kwargs: Any) -> Any:
        bucket, key, _ = self.split_path(self._strip_protocol(path))
        if total and not maxdepth and not any(kwargs.values()) and not key.startswith("/"):
            prefix = key and key + "/"
            totals = await self._read_whole(bucket, prefix, lambda view: view.totals(prefix))
            # s3fs counts no marker. It counts the path's own file if the path has a marker, or nothing below.
            if totals and totals.objects and not (totals.markers and key and await self._isfile(path)):
                return totals.bytes - totals.marker_bytes
        sizes = {}
        for name, info in (await self._find(path, maxdepth, **{**kwargs, "detail": True})).items():
            # s3fs asks again about every name, but only these can get another answer.
            if info.get("type") != "file" or name.endswith("/") or "?versionId=" in name:
                info = await self._info(name)
            sizes[info["name"]] = info["size"]
        return sum(sizes.values()) if total else sizes

    async def _glob(self, path: str, maxdepth: int | None = None, **kwargs: Any) -> Any:
        bucket, _, pattern = self._strip_protocol(path).partition("/")
        folder, _, last = pattern.rpartition("/")
        is_one_listing = last == "*" and not has_magic(folder)
        is_plain = all(pattern.split("/")) and "?versionId=" not in pattern
        if (has_magic(pattern) and is_plain and not is_one_listing
                and maxdepth is None and kwargs.keys() <= {"detail", "refresh"}):
            glob = Glob(bucket, pattern, only_directories=path.endswith("/"))
            matches = await self._read_whole(bucket, glob.prefix, glob.read)
            if matches is not None:
                self._cache_matches(glob, matches)
                return matches if kwargs.get("detail") else list(matches)
        return await super()._glob(path, maxdepth=maxdepth, **kwargs)

    def _open(self, path: str, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
        # fsspec expects the refusal here. s3fs leaves it to the upload, and sends an empty file regardless.
        if "x" in mode:
            self.invalidate_cache(path)
            if self.isfile(path):
                raise FileExistsError(path)
        return super()._open(path, mode, *args, **kwargs)

    async def _read(self, bucket: str, read: Callable[[Caller], Awaitable[T]]) -> T | None:
        """Returns None if s3fs must answer."""
        if self.version_aware or self.anon or self.req_kw or not BUCKET_NAME.fullmatch(bucket):
            return None
        s3 = await self.set_session()
        # Options such as SSECustomerKey change the store's answer.
        if self.s3_additional_kwargs and self._get_s3_method_kwargs(s3.head_object):
            return None
        if self._routing is None or self._routing.s3 is not s3:
            self._routing = Routing(s3)
        return await self._routing.read(bucket, read)

    async def _read_whole(self, bucket: str, prefix: str, read: Callable[[View], Awaitable[T]]) -> T | None:
        return await self._read(bucket, lambda caller: at_one_index(caller, bucket, prefix, read))

    # The listings cache

    def _cache_tree(self, children: dict[str, list[Info]], directories: list[Info]) -> None:
        """Each directory gets the listing that ls would give."""
        subdirectories = _infos.by_parent(directories)
        for name in map(_name, directories):
            self.dircache[name] = sorted(children.get(name, []) + subdirectories.get(name, []), key=_name)

    async def _list_ahead(self, path: str, depth: int) -> None:
        """Fills the cache in parallel for s3fs's walk, which lists one directory at a time."""
        cache = self.dircache
        if cache.use_listings_cache and not cache.max_paths and cache.listings_expiry_time is None:
            level = [path]
            with suppress(OSError):  # The walk decides what it means.
                while level and depth > 0:
                    depth -= 1
                    level = [info["name"] for infos in await in_parallel(self._lsdir, level) for info in infos
                             if info["type"] == "directory" and not info["name"].endswith("/")]

    def _cache_matches(self, glob: Glob, matches: dict[str, Info]) -> None:
        """s3fs's glob caches whole directories, on which a job's next call for each file relies."""
        for parent, infos in _infos.by_parent(matches.values()).items():
            self.dircache.pop(parent, None)  # It may be too old to have them.
            self.dircache.pop((_MATCHES, parent), None)
            if glob.is_cached_by_s3fs(parent):  # Otherwise it would hide writes that s3fs shows.
                self.dircache[_MATCHES, parent] = dict(zip(map(_name, infos), infos))

    def _is_cached(self, path: str) -> bool:
        parent = self._parent(path)
        return (path in self.dircache or parent in self.dircache
                or path in self.dircache.get((_MATCHES, parent), ()))

    def _ls_from_cache(self, path: str) -> Any:
        if path.rstrip("/") not in self.dircache:
            parent = self._parent(path)
            if listed := self.dircache.get(parent):
                # s3fs reads the whole listing for each file. It is in order, unless a caller has changed it.
                place = bisect_left(listed, path, key=_name)
                if same := [info for info in listed[place:place + 2] if info["name"] == path]:
                    return same
            elif info := self.dircache.get((_MATCHES, parent), {}).get(path):
                return [info]
        return super()._ls_from_cache(path)

    def invalidate_cache(self, path: str | None = None) -> None:
        super().invalidate_cache(path)
        path = path and self._strip_protocol(path)
        while path:
            self.dircache.pop((_MATCHES, path), None)
            path = self._parent(path)

    # Forks, after which s3fs refuses every call

    @property
    def loop(self) -> Any:
        if self._pid != os.getpid():
            self._loop = None if self.asynchronous else get_loop()
            self._s3 = self._routing = None
            self._set_session_lock = asyncio.Lock()
            self._pid = os.getpid()
        return self._loop

    async def set_session(self, *args: Any, **kwargs: Any) -> Any:
        loop, known = self.loop, self._s3
        s3 = await super().set_session(*args, **kwargs)
        if s3 is not known:
            _fork.protect(s3)
            if loop:
                _process_of_loop[loop] = os.getpid()
        return s3

    @staticmethod
    def close_session(loop: Any, s3: Any) -> None:
        if loop is None or _process_of_loop.get(loop, os.getpid()) == os.getpid():
            S3FileSystem.close_session(loop, s3)
