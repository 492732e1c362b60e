"""Chooses between listeners and s3fs for each read."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from ._calls import Caller
from ._endpoints import S3Transport
from ._errors import NotServed, QuarryError, Unavailable
from ._views import View

T = TypeVar("T")
log = logging.getLogger("quarry_meta")

_TIMEOUT_S = 10
# About a second of refusals, which outlasts a change of leader. After that, s3fs may do better.
_ATTEMPTS = 8
_ATTEMPTS_OF_A_CHECK = 2
# As long as the proxy remembers a bucket's mark.
_RECHECK_S = 3
# Keys and endpoints seldom change, and a store may log each of these requests.
_RECHECK_OF_A_KEY_S = 60


class _SharedTransport(S3Transport):
    """Uses the connections of s3fs, which also closes them."""

    async def connect(self) -> "_SharedTransport":
        return self

    async def close(self) -> None:
        pass


class Routing:
    """Nodes check a bucket's mark at every call, so only refusals are remembered here.

    Invariant: a refusal that has expired sends no read to s3fs. A busy job renews it in the background,
    so that its reads do not depend on listeners, and an idle job sends nothing.
    """

    def __init__(self, s3: Any) -> None:
        self.s3 = s3
        self._caller = Caller(_SharedTransport(s3), _TIMEOUT_S, None, _ATTEMPTS)
        self._checker = Caller(_SharedTransport(s3), _TIMEOUT_S, None, _ATTEMPTS_OF_A_CHECK)
        self._refused_until: dict[str, float] = {}
        self._rechecks: dict[str, asyncio.Task[object]] = {}

    async def read(self, bucket: str, read: Callable[[Caller], Awaitable[T]]) -> T | None:
        """Returns None if s3fs must answer."""
        if bucket in self._refused_until:
            left = self._refused_until[bucket] - time.monotonic()
            if left < _RECHECK_S / 2 and bucket not in self._rechecks:
                self._rechecks[bucket] = asyncio.create_task(self._recheck(bucket))
                if left > 0:
                    self._refused_until[bucket] += _TIMEOUT_S  # Until this check ends.
            if left <= 0:
                await asyncio.shield(self._rechecks[bucket])
            if bucket in self._refused_until:
                return None
        try:
            return await read(self._caller)
        except (NotServed, Unavailable) as error:
            self._remember(bucket, error)
        except QuarryError as error:  # Such as a key that is too long. s3fs says so in the store's own way.
            log.debug("One read of bucket %s uses plain s3fs: %s", bucket, error)
        return None

    async def _recheck(self, bucket: str) -> None:
        try:
            await View(self._checker, bucket).first({})
            del self._refused_until[bucket]
            log.info("Bucket %s uses listeners again", bucket)
        except QuarryError as error:
            self._remember(bucket, error)
        finally:
            del self._rechecks[bucket]

    def _remember(self, bucket: str, error: QuarryError) -> None:
        if bucket not in self._refused_until:
            log.info("Bucket %s uses plain s3fs: %s", bucket, error)
        passes = isinstance(error, Unavailable) or error.code == "BucketNotComplete"
        self._refused_until[bucket] = time.monotonic() + (_RECHECK_S if passes else _RECHECK_OF_A_KEY_S)
