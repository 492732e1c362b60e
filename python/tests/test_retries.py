"""The rules of retries and sessions, against scripted nodes."""

import asyncio
import contextlib
import json

import pytest

from quarry_meta import AsyncClient, Client, Nodes, QuarryError, Unavailable
from quarry_meta._calls import Caller, Stat
from quarry_meta._endpoints import CALLS_IN_FLIGHT, Response, _NodeTransport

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


def test_a_client_that_is_closed_during_a_call_does_not_call_the_key_missing():
    async def closed():
        await client._async.close()
        raise asyncio.CancelledError  # As a pool does to its waiters.

    client = Client(Script(closed))
    with pytest.raises(QuarryError, match="ClientClosed"):
        client.stat("b", "k")


def test_a_call_that_is_cancelled_does_not_call_the_key_missing():
    class Cancelled(Script):
        async def connect(self):
            raise asyncio.CancelledError

    with pytest.raises(Unavailable):
        Client(Cancelled()).stat("b", "k")


@pytest.mark.parametrize("timeout, attempts", [(0.2, None), (120, 2)])
def test_calls_that_wait_for_a_place_fail_with_those_ahead(timeout, attempts):
    script = Script()

    async def main():
        caller = Caller(script, timeout, None, attempts)
        calls = [caller.call("stat", "b", {"key": str(key)}, Stat) for key in range(20 * CALLS_IN_FLIGHT)]
        return await asyncio.gather(*calls, return_exceptions=True)

    assert {type(outcome) for outcome in asyncio.run(main())} == {Unavailable}
    assert len({body["key"] for body in script.bodies}) < 20 * CALLS_IN_FLIGHT


@pytest.mark.parametrize("sound", range(1, 10, 4))
def test_calls_get_past_any_number_of_silent_nodes(monkeypatch, sound):
    asked = []

    async def post(self, call, url):
        asked.append(url)
        if not url.endswith(f":{sound}"):
            await asyncio.Future()
        return Response(404, json.dumps(missing(1)[1]).encode(), url)

    async def main():
        async with AsyncClient(Nodes([f"127.0.0.1:{port}" for port in range(1, 13)]), timeout=0.2) as client:
            for _ in range(100):
                with contextlib.suppress(Unavailable):
                    return await client.stat("b", "k") is None

    monkeypatch.setattr(_NodeTransport, "_post", post)
    assert asyncio.run(main())
