"""Moves and removals that take no file that the job has not dealt with."""

import errno
import logging
import os
from collections import Counter
from contextvars import ContextVar
from glob import has_magic
from typing import Any

from botocore.exceptions import ClientError
from fsspec.asyn import AsyncFileSystem, sync_wrapper

from ._calls import in_parallel
from ._endpoints import CALLS_IN_FLIGHT
from ._globs import root_of
from ._infos import Info
from ._listed import Listed
from ._strict import StrictFileSystem

log = logging.getLogger("quarry_meta")

_KEYS_IN_A_DELETE = 1000
_DELETES_AT_ONCE = 3
_USES_OF_A_FILE = ("get_object", "put_object", "copy_object", "upload_part_copy", "complete_multipart_upload")
_is_removing = ContextVar("is_removing", default=False)


def _is_failed_condition(cause: Any) -> bool:
    return isinstance(cause, ClientError) and cause.response["Error"].get("Code") == "PreconditionFailed"


class _DryRun:
    """Takes a file system's place in fsspec's copy, to learn what that would copy where."""

    batch_size = None

    def __init__(self, fs: AsyncFileSystem) -> None:
        self._expand_path = fs._expand_path
        self._isdir = fs._isdir
        self.pairs: list[tuple[str, str]] = []

    async def _cp_file(self, source: str, target: str) -> None:
        self.pairs.append((source, target))


class SparingFileSystem(StrictFileSystem):
    """Has no listings cache unless it is asked for, but spares the files that s3fs's cache would."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        choice = kwargs.get("use_listings_cache")
        if choice is None and (kwargs.get("listings_expiry_time") is not None or kwargs.get("max_paths")):
            choice = True
        super().__init__(*args, **{**kwargs, "use_listings_cache": bool(choice)})
        self._listed = Listed() if choice is None else None

    def _notes(self) -> Listed | None:
        """Where a listing is noted. The job does not see those that a removal makes."""
        return None if _is_removing.get() else self._listed

    async def _call_s3(self, method: str, *args: Any, **kwargs: Any) -> Any:
        reply = await super()._call_s3(method, *args, **kwargs)
        if self._listed and method in _USES_OF_A_FILE:
            for file in kwargs, kwargs.get("CopySource", ""):
                self._listed.note_use(file if isinstance(file, str) else f"{file['Bucket']}/{file['Key']}")
        return reply

    call_s3 = sync_wrapper(_call_s3)

    def invalidate_cache(self, path: str | None = None) -> None:
        super().invalidate_cache(path)
        if self._listed:
            self._listed.forget(path and self._strip_protocol(path))

    async def _rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None,
                  **kwargs: Any) -> Any:
        """s3fs ignores `maxdepth`, and removes the whole tree."""
        if not isinstance(path, str | os.PathLike):
            path = list(path)
        given = self._strip_protocol(path if isinstance(path, list) else [path])
        if maxdepth is None and not any(map(has_magic, given)):
            return await super()._rm(path, recursive, **kwargs)
        paths = sorted({key for each in given for key in await self._to_remove(each, recursive, maxdepth)})
        if not paths:
            raise FileNotFoundError(path)
        keys = [each for each in paths if self.split_path(each)[1]]
        batches = [keys[start:start + _KEYS_IN_A_DELETE] for start in range(0, len(keys), _KEYS_IN_A_DELETE)]
        deleted = await in_parallel(self._bulk_delete, batches, _DELETES_AT_ONCE)
        for each in paths:
            self.invalidate_cache(each)
            if not self.split_path(each)[1]:
                await self._rmdir(each)
        return sum(deleted, [])

    async def _to_remove(self, path: str, recursive: bool, maxdepth: int | None) -> list[str]:
        token = _is_removing.set(True)
        try:
            found: list[str] = await self._expand_path(path, recursive, maxdepth)
        except FileNotFoundError:
            return []
        finally:
            _is_removing.reset(token)
        if not (self._listed and has_magic(path)):
            return found
        modified_ms = await self._modified_ms(self._listed.undated(found))
        chosen = self._listed.removable(root_of(path), found, modified_ms)
        if spared := len(found) - len(chosen):
            log.info("The removal of %s leaves %d that arrived since the job listed it", path, spared)
        return chosen

    async def _modified_ms(self, paths: list[str]) -> dict[str, int]:
        """The times of those that are files."""
        raise NotImplementedError

    async def _mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None,
                  **kwargs: Any) -> None:
        """Expands the source once. When all is copied, it removes each file that has not changed."""
        if path1 == path2:
            return
        plan = _DryRun(self)
        await AsyncFileSystem._copy(plan, path1, path2, recursive=recursive, maxdepth=maxdepth)
        pairs = list(dict.fromkeys((self._key_path(source), self._key_path(target))
                                   for source, target in plan.pairs))
        infos = await in_parallel(lambda pair: self._info(pair[0], refresh=True), pairs, CALLS_IN_FLIGHT)
        if isinstance(path1, list) and isinstance(path2, list):
            await self._refuse_folders([source for source, _ in pairs], infos, recursive)
        moves = [(source, target, None if source.endswith("/") else info.get("ETag"))
                 for (source, target), info in zip(pairs, infos)
                 if source != target and (info["type"] == "file" or source.endswith("/"))]
        sources = {source for (source, _), info in zip(pairs, infos) if info["type"] == "file"}
        arrivals = Counter(target for _, target, _ in moves)
        for source, target, _ in moves:
            is_marker = source.endswith("/") and target.endswith("/")
            if not is_marker and (arrivals[target] > 1 or target in sources):
                raise ValueError(f"nothing was moved, since two of its files would meet at {target}")
        await in_parallel(lambda move: self._copy_key(move[0], move[1]), moves, CALLS_IN_FLIGHT)
        await in_parallel(lambda removal: self._remove_if_unchanged(*removal),
                          {source: etag for source, _, etag in moves}.items(), CALLS_IN_FLIGHT)

    mv = sync_wrapper(_mv)

    async def _refuse_folders(self, sources: list[str], infos: list[Info], recursive: bool) -> None:
        """fsspec expands neither of two lists, so it moves no file of a folder that they only name."""
        for source, info in zip(sources, infos):
            if info["type"] == "directory" and (recursive or not source.endswith("/")):
                if left := set(await self._find(source)).difference(sources):
                    raise IsADirectoryError(
                        f"nothing was moved, since two lists must name each file, and {min(left)} is not"
                        " named. Move each folder in a call of its own")

    def _key_path(self, path: str) -> str:
        """Keeps the slash at the end of a folder's marker."""
        return str(self._strip_protocol(path) + path[len(path.rstrip("/")):])

    async def _copy_key(self, source: str, target: str) -> None:
        if not source.endswith("/"):
            # s3fs copies a large file only up to its cached size. The notes for removals stay.
            super().invalidate_cache(source)
            await self._cp_file(source, target)
        elif self.split_path(target)[1]:
            await self._copy_basic(source, target)

    async def _remove_if_unchanged(self, path: str, etag: str | None) -> None:
        if not etag:
            await self._rm_file(path)
            return
        bucket, key, _ = self.split_path(path)
        try:
            await self._call_s3("delete_object", Bucket=bucket, Key=key, IfMatch=etag)
        except FileNotFoundError:
            pass
        except OSError as error:
            if error.errno == errno.ENOSYS:  # The store has no conditional deletes.
                if (await self._info(path, refresh=True)).get("ETag") == etag:
                    await self._rm_file(path)
            elif not _is_failed_condition(error.__cause__):
                raise
        finally:
            self.invalidate_cache(path)
