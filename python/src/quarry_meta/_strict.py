"""s3fs, where a failure is never an answer."""

import asyncio
import errno
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Any

from fsspec.asyn import sync_wrapper
from fsspec.mapping import FSMap
from s3fs import S3FileSystem

# A key may be allowed only one of these.
_PROBES_OF_A_BUCKET = {"head_bucket": {}, "get_bucket_location": {}, "list_objects_v2": {"MaxKeys": 1}}


def _omit_if_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error


class _StrictMap(FSMap):  # type: ignore[misc]
    """fsspec's takes any error for a missing key in these methods."""

    def clear(self) -> None:
        with suppress(FileNotFoundError):
            self.fs.rm(self.root, True)
            with suppress(FileExistsError):
                self.fs.mkdir(self.root)

    def getitems(self, keys: Any, on_error: str = "raise") -> Any:
        if on_error in ("raise", "return"):
            return super().getitems(keys, on_error)
        found = super().getitems(keys, "return")
        for data in found.values():
            if isinstance(data, BaseException) and not isinstance(data, KeyError):
                raise data
        return {key: data for key, data in found.items() if not isinstance(data, KeyError)}

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm(self._key_to_str(key))
        except self.missing_exceptions as error:
            raise KeyError(key) from error


def _new_map(cls: type[FSMap], root: Any = None, fs: Any = None, *_: Any, **__: Any) -> FSMap:
    return object.__new__(_StrictMap if cls is FSMap and isinstance(fs, StrictFileSystem) else cls)


# fsspec.get_mapper and unpickling build an FSMap without asking its file system. Those of every other
# file system stay as they are.
FSMap.__new__ = staticmethod(_new_map)


class StrictFileSystem(S3FileSystem):  # type: ignore[misc]
    """Invariant: only the store's "not found" makes a file missing, or a listing empty or short.

    Each method replaces one of s3fs or fsspec that takes other errors for that too. s3fs binds its
    blocking methods to its own coroutines, so they are bound again here.
    """

    async def _call_s3(self, method: str, *args: Any, **kwargs: Any) -> Any:
        try:
            reply = await super()._call_s3(method, *args, **kwargs)
        except asyncio.CancelledError as error:
            # A pool that is closed cancels its waiters, and fsspec would give their callers None.
            if (task := asyncio.current_task()) and not task.cancelling():
                raise ConnectionAbortedError("the file system's connections were closed") from error
            raise
        if method == "delete_objects" and (failed := reply.get("Errors")):
            raise OSError(errno.EIO, f"{len(failed)} objects were not deleted, such as {failed[0]}")
        return reply

    call_s3 = sync_wrapper(_call_s3)

    async def _ls(self, path: str, detail: bool = False, refresh: bool = False,
                  versions: bool = False) -> Any:
        path = self._strip_protocol(path)
        if "/" not in path:
            return await super()._ls(path, detail, refresh, versions)
        infos = await self._lsdir(path, refresh, versions=versions)
        if not infos:
            beside = await self._lsdir(self._parent(path), refresh, versions=versions)
            infos = [info for info in beside if info["type"] == "file" and info["name"].rstrip("/") == path]
        if not infos:
            raise FileNotFoundError(path)
        return infos if detail else sorted(info["name"] for info in infos)

    async def _walk(self, path: str, maxdepth: int | None = None, **kwargs: Any) -> AsyncIterator[Any]:
        """fsspec passes no handler on to subdirectories, so each gets this default."""
        if kwargs.get("on_error", "omit") == "omit":
            kwargs["on_error"] = _omit_if_absent
        async for step in super()._walk(path, maxdepth, **kwargs):
            yield step

    async def _isfile(self, path: str) -> bool:
        try:
            return bool((await self._info(path))["type"] == "file")
        except FileNotFoundError:
            return False

    async def _exists(self, path: str) -> bool:
        bucket, key, _ = self.split_path(path)
        if key or not bucket or self.dircache.get(bucket):
            return bool(await super()._exists(path))
        for method, more in _PROBES_OF_A_BUCKET.items():
            try:
                await self._call_s3(method, Bucket=bucket, **more)
                return True
            except FileNotFoundError:
                return False
            except OSError as error:
                failure = error
        raise failure

    exists = sync_wrapper(_exists)

    async def _cat(self, path: Any, recursive: bool = False, on_error: str = "raise", *args: Any,
                   **kwargs: Any) -> Any:
        if on_error != "omit":
            return await super()._cat(path, recursive, on_error, *args, **kwargs)
        found = await super()._cat(path, recursive, "return", *args, **kwargs)
        for data in found.values() if isinstance(found, dict) else [found]:
            if isinstance(data, Exception) and not isinstance(data, FileNotFoundError):
                raise data
        if isinstance(found, dict):
            return {name: data for name, data in found.items() if not isinstance(data, Exception)}
        return found
