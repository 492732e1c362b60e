"""The asynchronous client. The blocking one only runs this on another thread."""

import re
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager
from datetime import datetime
from itertools import chain
from typing import Any, Self, TypedDict, Unpack

from ._calls import Caller, Fields, Page, Stat, StatMany, in_parallel
from ._endpoints import Endpoint, S3Endpoint
from ._records import EPOCH, MILLISECOND, Listing, Object, Totals
from ._views import PinnedView, View, at_one_index

_KEYS_IN_A_CALL = 1000
Stats = list[Object | None]


class Filters(TypedDict, total=False):
    delimiter: str
    start_after: str
    glob: str
    """A pattern for whole keys, as in docs/guides/large-prefixes.md. Not with a delimiter."""
    modified_since: datetime


class AsyncClient:
    """Reads that reflect every write that was acknowledged before they began.

    Each request is retried for `timeout` seconds. `session` continues another client's session.
    A client may be pickled, and used after a fork. It serves one event loop at a time.
    """

    def __init__(self, endpoint: Endpoint = S3Endpoint(), timeout: float = 10, session: str = "") -> None:
        if not hasattr(endpoint, "connect"):
            raise TypeError(f"endpoint must be an S3Endpoint or Nodes, and not {endpoint!r}")
        self._caller = Caller(endpoint, timeout, session)

    @property
    def index(self) -> int:
        """The highest log index that its reads have seen."""
        return self._caller.index

    @property
    def session(self) -> str:
        """A token with which no read goes back before `index`, and another cluster refuses it."""
        return self._caller.session or ""

    async def stat(self, bucket: str, key: str) -> Object | None:
        return await stat(self._caller, bucket, key)

    async def stat_many(self, bucket: str, keys: Iterable[str]) -> Stats:
        """An object or None for each key, in order. Each thousand keys reflect an index of their own."""
        if isinstance(keys, str):
            raise TypeError("keys must be a collection of keys, and not one string")
        return await stat_many(self._caller, bucket, list(keys))

    async def list(self, bucket: str, prefix: str = "", **filters: Unpack[Filters]) -> Listing:
        """The whole listing, at one log index."""
        query = _query(prefix, filters)
        return await at_one_index(self._caller, bucket, prefix, lambda view: view.list(query))

    async def glob(self, bucket: str, pattern: str) -> Sequence[Object]:
        """The objects whose whole keys match, at one log index."""
        return (await self.list(bucket, re.split(r"[\\*?[{]", pattern)[0], glob=pattern)).objects

    def pages(self, bucket: str, prefix: str = "", **filters: Unpack[Filters]) -> AsyncIterator[Listing]:
        """The listing in pages of up to 1,000 entries, each at an index of its own."""
        return _pages(View(self._caller, bucket), _query(prefix, filters))

    async def totals(self, bucket: str, prefix: str = "") -> Totals:
        return await at_one_index(self._caller, bucket, prefix, lambda view: view.totals(prefix))

    @asynccontextmanager
    async def snapshot(self, bucket: str, prefix: str = "",
                       lease: float = 60) -> AsyncIterator["AsyncSnapshot"]:
        """Holds the bucket at one log index, until it has gone unused for `lease` seconds (at most 600).

        Its listings and totals of exactly this prefix are read in parallel.
        """
        if not 1 <= lease <= 600:
            raise ValueError(f"lease must be from 1 to 600 seconds, and not {lease!r}")
        view = await PinnedView.open(self._caller, bucket, prefix, round(1000 * lease))
        try:
            yield AsyncSnapshot(view)
        finally:
            await view.close()

    async def close(self) -> None:
        await self._caller.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *failure: object) -> None:
        await self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self._caller.endpoint, self._caller.timeout, self.session)


class AsyncSnapshot:
    """A bucket at one log index. A prefix that is left out is the snapshot's own."""

    def __init__(self, view: PinnedView) -> None:
        self._view = view
        self.index = view.index

    async def stat(self, key: str) -> Object | None:
        # A stat takes no pin, but a key sorts before every other key that begins with it.
        page = await self._view.first({"prefix": key})
        return next((found for found in page.objects if found.key == key), None)

    async def list(self, prefix: str | None = None, **filters: Unpack[Filters]) -> Listing:
        return await self._view.list(_query(self._or_own(prefix), filters))

    def pages(self, prefix: str | None = None, **filters: Unpack[Filters]) -> AsyncIterator[Listing]:
        return _pages(self._view, _query(self._or_own(prefix), filters))

    async def totals(self, prefix: str | None = None) -> Totals:
        return await self._view.totals(self._or_own(prefix))

    def _or_own(self, prefix: str | None) -> str:
        return self._view.prefix if prefix is None else prefix


async def stat(caller: Caller, bucket: str, key: str) -> Object | None:
    reply, _ = await caller.call("stat", bucket, {"key": key}, Stat)
    return reply.object


async def stat_many(caller: Caller, bucket: str, keys: Sequence[str]) -> Stats:
    async def read(start: int) -> Stats:
        fields = {"keys": keys[start:start + _KEYS_IN_A_CALL]}
        reply, _ = await caller.call("stat-many", bucket, fields, StatMany)
        return reply.objects

    return list(chain.from_iterable(await in_parallel(read, range(0, len(keys), _KEYS_IN_A_CALL))))


async def _pages(view: View, query: Fields) -> AsyncIterator[Listing]:
    async for page in view.pages("list", query, Page):
        if page.objects or page.prefixes:
            yield Listing(page.objects, page.prefixes, page.index)


def _query(prefix: str, filters: Filters) -> Fields:
    if unknown := filters.keys() - Filters.__optional_keys__:
        raise TypeError(f"a listing takes {sorted(Filters.__optional_keys__)}, and not {sorted(unknown)}")
    since = filters.get("modified_since")
    if since and since.tzinfo is None:
        raise ValueError("modified_since needs a time zone")
    return {"prefix": prefix, "delimiter": filters.get("delimiter"), "startAfter": filters.get("start_after"),
            "glob": filters.get("glob"), "modifiedSinceMs": since and -((EPOCH - since) // MILLISECOND)}
