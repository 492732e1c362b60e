"""The blocking client, which runs the asynchronous one on fsspec's I/O thread."""

import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from fsspec.asyn import get_loop, sync

from ._client import AsyncClient, AsyncSnapshot
from ._endpoints import Endpoint, S3Endpoint
from ._errors import Unavailable

P = ParamSpec("P")
T = TypeVar("T")


def _run(work: Callable[..., Awaitable[T]], /, *args: object, **kwargs: object) -> T:
    async def boxed() -> tuple[T]:
        return (await work(*args, **kwargs),)

    # fsspec gives None for work that was cancelled, and None is also the answer for a missing key.
    result: tuple[T] | None = sync(get_loop(), boxed)
    if result is None:
        raise Unavailable("Unavailable", "the call was cancelled")
    return result[0]


def _blocking(method: Callable[Concatenate[Any, P], Awaitable[T]]) -> Callable[Concatenate[Any, P], T]:
    @functools.wraps(method)
    def call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return _run(method, self._async, *args, **kwargs)

    return call


def _iterating(
    method: Callable[Concatenate[Any, P], AsyncIterator[T]],
) -> Callable[Concatenate[Any, P], Iterator[T]]:
    @functools.wraps(method)
    def call(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        items = method(self._async, *args, **kwargs)
        while (item := _run(anext, items, None)) is not None:
            yield item

    return call


class Snapshot:
    """A blocking `AsyncSnapshot`."""

    def __init__(self, snapshot: AsyncSnapshot) -> None:
        self._async = snapshot
        self.index = snapshot.index

    stat = _blocking(AsyncSnapshot.stat)
    list = _blocking(AsyncSnapshot.list)
    pages = _iterating(AsyncSnapshot.pages)
    totals = _blocking(AsyncSnapshot.totals)


class Client:
    """A blocking `AsyncClient`, which threads may share."""

    def __init__(self, endpoint: Endpoint = S3Endpoint(), timeout: float = 10, session: str = "") -> None:
        self._async = AsyncClient(endpoint, timeout, session)

    @property
    def index(self) -> int:
        return self._async.index

    @property
    def session(self) -> str:
        return self._async.session

    stat = _blocking(AsyncClient.stat)
    stat_many = _blocking(AsyncClient.stat_many)
    list = _blocking(AsyncClient.list)
    glob = _blocking(AsyncClient.glob)
    pages = _iterating(AsyncClient.pages)
    totals = _blocking(AsyncClient.totals)
    close = _blocking(AsyncClient.close)

    @contextmanager
    def snapshot(self, bucket: str, prefix: str = "", lease: float = 60) -> Iterator[Snapshot]:
        opening = self._async.snapshot(bucket, prefix, lease)
        snapshot = Snapshot(_run(opening.__aenter__))
        try:
            yield snapshot
        finally:
            _run(opening.__aexit__, None, None, None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()
