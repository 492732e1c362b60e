"""One call of the JSON API, with its retries and its session."""

import asyncio
import itertools
import math
import os
import random
import weakref
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import TypeVar

import msgspec

from . import _fork
from ._endpoints import CALLS_IN_FLIGHT, Call, Endpoint, Response, Transport
from ._errors import NotServed, QuarryError, SnapshotLost, Unavailable
from ._records import Object

Fields = Mapping[str, object]
T = TypeVar("T")
R = TypeVar("R")

# Enough to keep one core busy with full pages. See journal/python-package.md.
PARALLEL_CALLS = 8
_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 0.5
_jitter = random.SystemRandom()  # It leaves a program's seeded sequence alone.


class Reply(msgspec.Struct, rename="camel"):
    index: int = 0
    session: str | None = None
    continuation_token: str | None = None
    error: str | None = None
    message: str = ""


class Stat(Reply):
    object: Object | None = None


class StatMany(Reply):
    objects: list[Object | None] = []


class Page(Reply):
    objects: list[Object] = []
    prefixes: list[str] = []


class Summary(Reply):
    objects: int = 0
    bytes: int = 0
    folders: int = 0
    markers: int = 0
    marker_bytes: int = 0


class Pin(Reply):
    pin: str = ""
    splits: list[str] = []


AnyReply = TypeVar("AnyReply", bound=Reply)


class _Connections:
    """What belongs to one event loop of one process."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.places = asyncio.Semaphore(CALLS_IN_FLIGHT)
        self.answered_at = -math.inf
        self.given_up: tuple[float, Unavailable] | None = None
        """When and why a call ran out of attempts, if none has been answered since."""
        self.is_closed = False
        self._endpoint = endpoint
        self._loop = asyncio.get_running_loop()
        self._pid = os.getpid()
        self._connecting = asyncio.Lock()
        self._transport: Transport | None = None
        _fork.protect(self)

    def are_usable(self) -> bool:
        return self._loop is asyncio.get_running_loop() and self._pid == os.getpid()

    async def transport(self) -> Transport:
        async with self._connecting:
            self._transport = self._transport or await self._endpoint.connect()
            return self._transport

    async def close(self) -> None:
        self.is_closed = True
        async with self._connecting:
            if self._transport:
                await self._transport.close()

    def close_soon(self) -> None:
        if self._pid == os.getpid() and self._loop.is_running():
            asyncio.run_coroutine_threadsafe(self.close(), self._loop)


class Caller:
    """Invariant: `session` is the token of the highest index that any of its calls has seen.

    With a `session` of None it keeps none. `attempts` does not limit the calls of a snapshot, which
    come after a node has answered.
    """

    def __init__(self, endpoint: Endpoint, timeout: float, session: str | None,
                 attempts: int | None = None) -> None:
        if not timeout > 0:
            raise ValueError(f"timeout must be a positive number of seconds, and not {timeout!r}")
        self.endpoint = endpoint
        self.timeout = timeout
        self.session = session
        self.index = 0
        self._attempts = attempts
        self._connections: _Connections | None = None

    async def call(self, operation: str, bucket: str, fields: Fields, kind: type[AnyReply],
                   node: str | None = None) -> tuple[AnyReply, str | None]:
        """Returns the reply, and the node that gave it."""
        body = dict(fields)
        attempts: int | None = None
        if operation == "close-pin":
            attempts = 1
        elif "pin" in body:
            body.update(bucket=bucket)
        else:
            body.update(bucket=bucket, session=self.session)
            attempts = None if operation == "open-pin" else self._attempts
        try:
            encoded = msgspec.json.encode({name: value for name, value in body.items() if value is not None})
        except UnicodeEncodeError as error:
            raise QuarryError("InvalidArgument", f"a name is not valid Unicode: {error}") from error
        call = Call(operation, bucket, encoded, node, set())
        connections = self._current_connections()
        transport = await connections.transport()

        async def attempt(number: int) -> tuple[AnyReply, str | None]:
            if connections.is_closed:
                raise QuarryError("ClientClosed", "the client was closed during the call")
            response = await transport.send(call, number)
            return _decoded(response, kind), response.node

        now = asyncio.get_running_loop().time
        began = now()
        async with connections.places:
            # The wait for a place counts only since the last answer, so a long queue that moves is served.
            deadline = max(began, connections.answered_at) + self.timeout
            if attempts and connections.given_up and connections.given_up[0] > began:
                raise Unavailable(*connections.given_up[1].args)
            try:
                reply, node = await _retried(attempt, self.timeout, deadline, attempts)
            except Unavailable as error:
                if attempts and attempts > 1:
                    connections.given_up = now(), error
                raise
            connections.answered_at, connections.given_up = now(), None
        if reply.session is not None and reply.index >= self.index:
            self.index, self.session = reply.index, reply.session
        return reply, node

    async def close(self) -> None:
        connections, self._connections = self._connections, None
        if connections and connections.are_usable():
            self._finalizer.detach()
            await connections.close()

    def _current_connections(self) -> _Connections:
        if not (self._connections and self._connections.are_usable()):
            self._connections = _Connections(self.endpoint)
            self._finalizer = weakref.finalize(self, self._connections.close_soon)
        return self._connections


def _decoded(response: Response, kind: type[AnyReply]) -> AnyReply:
    try:
        reply = msgspec.json.decode(response.body, type=kind)
    except msgspec.DecodeError as error:
        reply = kind(error="UnreadableReply", message=f"status {response.status}: {error}")
    if reply.error == "NoSuchKey" or (response.status == 200 and reply.error is None and reply.index > 0):
        return reply
    code = reply.error or "UnreadableReply"
    if response.status >= 500:
        raise Unavailable(code, reply.message)
    if response.status in (401, 403) or code in ("BucketNotComplete", "UpgradeRequired"):
        raise NotServed(code, reply.message)
    raise (SnapshotLost if code == "PinLost" else QuarryError)(code, reply.message)


async def _retried(attempt: Callable[[int], Awaitable[T]], timeout: float, deadline: float,
                   attempts: int | None) -> T:
    """Tries again at once after a first failure, and then after growing pauses.

    An attempt that has been silent for a quarter of the timeout gets a rival, and the first answer counts.
    """
    now = asyncio.get_running_loop().time
    failure = Unavailable("Unavailable", f"no answer in {timeout:g} s")
    pause = 0.0
    running: set[asyncio.Future[T]] = set()
    try:
        for number in itertools.islice(itertools.count(), attempts):
            if now() >= deadline:
                break
            running.add(asyncio.ensure_future(attempt(number)))
            done, _ = await asyncio.wait(running, timeout=min(timeout / 4, deadline - now()),
                                         return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                running.remove(task)
                if task.cancelled():  # By a pool that was closed. The caller's own would end the wait above.
                    continue
                try:
                    return task.result()
                except Unavailable as error:
                    failure = error
            if done and number + 1 != attempts:
                await asyncio.sleep(min(pause * _jitter.uniform(0.5, 1), deadline - now()))
                pause = min(2 * pause or _FIRST_PAUSE_S, _LONGEST_PAUSE_S)
        raise failure
    finally:
        _abandon(running)


async def in_parallel(work: Callable[[T], Awaitable[R]], items: Iterable[T],
                      at_once: int = PARALLEL_CALLS) -> list[R]:
    """The results in the items' order. The first failure ends the rest."""
    waiting = list(enumerate(items))
    if len(waiting) == 1:
        return [await work(waiting[0][1])]
    queue = iter(waiting)
    results: dict[int, R] = {}

    async def worker() -> None:
        for position, item in queue:
            results[position] = await work(item)

    workers = [asyncio.ensure_future(worker()) for _ in waiting[:at_once]]
    try:
        await asyncio.gather(*workers)
    finally:
        _abandon(workers)
    return [results[position] for position in range(len(waiting))]


def _abandon(tasks: Iterable[asyncio.Future[T]]) -> None:
    for task in tasks:
        task.cancel()
        # asyncio logs a failure that nobody has looked at.
        task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())
