"""The rules of retries and sessions, against scripted nodes."""

import asyncio
import json

import pytest

from quarry_meta import AsyncClient, QuarryError, Unavailable
from quarry_meta._endpoints import Response

BUSY = (503, {"error": "Unavailable", "message": "lagging"})
LOST = (410, {"error": "PinLost"})


class Script:
    """An endpoint whose nodes give these replies in turn. A reply may be a coroutine function."""

    def __init__(self, *replies):
        self._replies = iter(replies)
        self.bodies = []

    async def connect(self):
        return self

    async def send(self, call, attempt):
        if call.operation == "close-pin":
            return Response(200, b'{"index": 1}', None)
        self.bodies.append(json.loads(call.body))
        reply = next(self._replies, BUSY)
        status, body = await reply() if callable(reply) else reply
        return Response(status, body if isinstance(body, bytes) else json.dumps(body).encode(), None)

    async def close(self):
        pass


def missing(index):
    return 404, {"error": "NoSuchKey", "index": index, "session": f"at {index}"}


def page(index, key, **more):
    found = {"key": key, "size": 1, "etag": "e", "storageClass": "STANDARD", "modifiedMs": 1}
    return 200, {"index": index, "objects": [found], **more}


def test_refusals_are_retried_until_the_deadline():
    assert asyncio.run(AsyncClient(Script(BUSY, (502, b"<html>"), missing(1))).stat("b", "k")) is None
    with pytest.raises(Unavailable, match="lagging"):
        asyncio.run(AsyncClient(Script(), timeout=0.2).stat("b", "k"))


def test_a_silent_node_gets_a_rival_and_may_still_answer():
    async def main():
        rival_began = asyncio.Event()

        async def slow():
            await rival_began.wait()
            return missing(1)

        async def silent():
            rival_began.set()
            await asyncio.Future()

        assert await AsyncClient(Script(slow, silent), timeout=4).stat("b", "k") is None

    asyncio.run(main())


def test_a_late_reply_does_not_take_the_session_back():
    async def main():
        overtaken = asyncio.Event()

        async def late():
            await overtaken.wait()
            return missing(5)

        script = Script(late, missing(9), missing(9))
        client = AsyncClient(script)
        first, second = (asyncio.create_task(client.stat("b", "k")) for _ in range(2))
        await second
        overtaken.set()
        await first
        await client.stat("b", "k")
        assert [body["session"] for body in script.bodies] == ["", "", "at 9"]

    asyncio.run(main())


def test_a_listing_keeps_nothing_from_before_its_last_snapshot():
    script = Script(page(1, "unpinned", continuationToken="t"),
                    (200, {"index": 2, "pin": "p"}), page(2, "lost", continuationToken="t"), LOST,
                    (200, {"index": 3, "pin": "q"}), page(3, "a", continuationToken="t"), page(3, "b"))
    listing = asyncio.run(AsyncClient(script).list("b"))
    assert ([found.key for found in listing.objects], listing.index) == (["a", "b"], 3)


def test_a_listing_keeps_its_snapshot_while_the_proxy_is_busy():
    script = Script(page(1, "a", continuationToken="t"), (200, {"index": 2, "pin": "p"}), *[BUSY] * 6,
                    page(2, "a"))
    assert asyncio.run(AsyncClient(script, timeout=120).list("b")).index == 2


@pytest.mark.parametrize("body", [b"{}", b"", b"<html>", b'{"index": 1, "objects": 3}'])
def test_a_reply_that_is_no_nodes_is_not_an_empty_listing(body):
    with pytest.raises(QuarryError, match="UnreadableReply"):
        asyncio.run(AsyncClient(Script((200, body))).list("b"))
