"""Reads of many pages that reflect one log index."""

import contextlib
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from itertools import chain, pairwise
from typing import Self, TypeVar

from ._calls import PARALLEL_CALLS, AnyReply, Caller, Fields, Page, Pin, Reply, Summary, in_parallel
from ._errors import QuarryError, SnapshotLost, Unavailable
from ._records import Listing, Totals

T = TypeVar("T")

_SNAPSHOTS_FOR_A_READ = 5


class View:
    """A bucket as it is at each call."""

    is_one_call = False

    def __init__(self, caller: Caller, bucket: str) -> None:
        self._caller = caller
        self._bucket = bucket

    async def pages(self, operation: str, fields: Fields, kind: type[AnyReply]) -> AsyncIterator[AnyReply]:
        reply = await self._call(operation, fields, kind)
        yield reply
        while reply.continuation_token:
            fields = {**fields, "continuationToken": reply.continuation_token}
            reply = await self._call(operation, fields, kind)
            yield reply

    async def page(self, query: Fields) -> Page:
        return await self._call("list", query, Page)

    async def first(self, query: Fields) -> Page:
        """A page with only the listing's first entry, if it has one."""
        page = Page()
        async for page in self.pages("list", {**query, "maxKeys": 1}, Page):
            if page.objects or page.prefixes:
                break
        return page

    async def list(self, query: Fields, inspect: Callable[[Page], None] | None = None) -> Listing:
        """`inspect` sees each page as it comes, and may end the listing by raising."""
        pages = await self._all_pages("list", query, Page, inspect)
        return Listing(list(chain.from_iterable(page.objects for page in pages)),
                       list(chain.from_iterable(page.prefixes for page in pages)), pages[0].index)

    async def totals(self, prefix: str) -> Totals:
        parts = await self._all_pages("summarize", {"prefix": prefix}, Summary, None)
        sums = [sum(getattr(part, name) for part in parts)
                for name in ("objects", "bytes", "folders", "markers", "marker_bytes")]
        return Totals(*sums, parts[0].index)  # type: ignore[call-arg]

    async def _all_pages(self, operation: str, fields: Fields, kind: type[AnyReply],
                         inspect: Callable[[AnyReply], None] | None) -> Sequence[AnyReply]:
        async def read(bounds: Fields) -> Sequence[AnyReply]:
            pages = []
            async for page in self.pages(operation, {**fields, **bounds}, kind):
                if inspect:
                    inspect(page)
                pages.append(page)
            return pages

        return list(chain.from_iterable(await in_parallel(read, self._ranges(fields))))

    def _ranges(self, fields: Fields) -> Sequence[Fields]:
        return [{}]

    async def _call(self, operation: str, fields: Fields, kind: type[AnyReply]) -> AnyReply:
        reply, _ = await self._caller.call(operation, self._bucket, fields, kind)
        return reply


class PinnedView(View):
    """A bucket at one log index, on one node."""

    def __init__(self, caller: Caller, bucket: str, prefix: str, pin: Pin, node: str | None) -> None:
        super().__init__(caller, bucket)
        self.index = pin.index
        self.prefix = prefix
        self._pin = pin
        self._node = node
        self._pid = os.getpid()

    @classmethod
    async def open(cls, caller: Caller, bucket: str, prefix: str, lease_ms: int | None = None) -> Self:
        fields = {"prefix": prefix, "ranges": PARALLEL_CALLS, "leaseMs": lease_ms}
        pin, node = await caller.call("open-pin", bucket, fields, Pin)
        return cls(caller, bucket, prefix, pin, node)

    async def close(self) -> None:
        if self._pid == os.getpid():
            with contextlib.suppress(QuarryError):  # Its lease ends it.
                await self._call("close-pin", {}, Reply)

    def _ranges(self, fields: Fields) -> Sequence[Fields]:
        if fields.get("delimiter") or fields["prefix"] != self.prefix:
            return [{}]
        return [{"from": start, "to": end} for start, end in pairwise([None, *self._pin.splits, None])]

    async def _call(self, operation: str, fields: Fields, kind: type[AnyReply]) -> AnyReply:
        reply, _ = await self._caller.call(operation, self._bucket, {**fields, "pin": self._pin.pin}, kind,
                                           self._node)
        return reply


class _NeedsSnapshot(Exception):
    pass


class _OneCall(View):
    """A single reply reflects one index without a snapshot."""

    is_one_call = True
    _is_used = False

    async def _call(self, operation: str, fields: Fields, kind: type[AnyReply]) -> AnyReply:
        if self._is_used:
            raise _NeedsSnapshot
        self._is_used = True
        return await super()._call(operation, fields, kind)


async def at_one_index(caller: Caller, bucket: str, prefix: str, read: Callable[[View], Awaitable[T]]) -> T:
    """Runs the read again in a snapshot if it takes a second call, and again if that snapshot is lost."""
    with contextlib.suppress(_NeedsSnapshot):
        return await read(_OneCall(caller, bucket))
    for _ in range(_SNAPSHOTS_FOR_A_READ):
        view = await PinnedView.open(caller, bucket, prefix)
        try:
            return await read(view)
        except (SnapshotLost, Unavailable) as error:
            failure = error
        finally:
            await view.close()
    raise Unavailable("Unavailable", f"{_SNAPSHOTS_FOR_A_READ} snapshots were lost in turn") from failure
