"""Where calls go, and how one attempt is sent there."""

import errno
import os
import random
import re
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, Protocol
from urllib.parse import urlsplit

import aiohttp
from aiobotocore.config import AioConfig
from aiobotocore.session import AioSession
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.exceptions import BotoCoreError, SSLError

from ._errors import NotServed, QuarryError, SnapshotLost, Unavailable

# The proxy gives a key 64 calls and pages in flight, and the key's other users need some.
CALLS_IN_FLIGHT = 32
BUCKET_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]*")
_LISTENER = "x-quarry-listener"
_NAME_OF_ANY_NODE = "node.quarry-meta.internal"
_PASSING_FAILURES = (500, 502, 503, 504)


class Call(NamedTuple):
    operation: str
    bucket: str
    body: bytes
    node: str | None
    """The node that must answer, as a response named it."""
    tried: set[str]
    """The nodes to which its attempts have gone."""


class Response(NamedTuple):
    status: int
    body: bytes
    node: str | None


class Transport(Protocol):
    """Connections, which belong to one event loop."""

    async def send(self, call: Call, attempt: int) -> Response:
        """Returns only what a node answered."""

    async def close(self) -> None: ...


class Endpoint(Protocol):
    async def connect(self) -> Transport: ...


@dataclass(frozen=True)
class S3Endpoint:
    """A job's S3 endpoint and key. Whatever is left out is found as boto3 finds it."""

    url: str | None = None
    key: str | None = None
    secret: str | None = field(default=None, repr=False)
    ca_file: str | None = None

    async def connect(self) -> Transport:
        client = AioSession().create_client(
            "s3", endpoint_url=self.url, aws_access_key_id=self.key, aws_secret_access_key=self.secret,
            verify=self.ca_file, config=AioConfig(max_pool_connections=CALLS_IN_FLIGHT))
        return S3Transport(await client.__aenter__())


class S3Transport:
    """Sends over an aiobotocore client's own connections, so its TLS and proxy settings apply."""

    def __init__(self, s3: Any) -> None:
        self._s3 = s3
        self._url = s3.meta.endpoint_url.rstrip("/")
        self._is_amazon = (urlsplit(self._url).hostname or "").endswith(".amazonaws.com")

    async def send(self, call: Call, attempt: int) -> Response:
        request = await self._signed(call)
        try:
            response = await self._s3._endpoint.http_session.send(request)
            body = await response.content
        except SSLError as error:
            raise _of_tls(error, error.kwargs.get("error")) from error
        except BotoCoreError as error:
            raise Unavailable("Unavailable", str(error)) from error
        status = response.status_code
        if "x-quarry-calls" in response.headers:
            return Response(status, body, response.headers.get(_LISTENER))
        if status in _PASSING_FAILURES:
            raise Unavailable("Unavailable", f"{self._url} answered {status}")
        raise NotServed("NoListeners", f"no listener answers this key at {self._url} (status {status})")

    async def _signed(self, call: Call) -> Any:
        if self._is_amazon:
            raise NotServed("NoListeners", "the endpoint is Amazon's; give the URL of Quarry's proxy")
        if not BUCKET_NAME.fullmatch(call.bucket):
            raise QuarryError("InvalidBucketName", repr(call.bucket))
        source = self._s3._get_credentials()
        credentials = source and await source.get_frozen_credentials()
        if not credentials or credentials.token:
            raise NotServed("AccessDenied", "listeners need an S3 key, and not a temporary one")
        request = AWSRequest("POST", f"{self._url}/{call.bucket}?quarry-meta={call.operation}",
                             {"Content-Type": "application/json"}, call.body)
        if call.node:
            request.headers[_LISTENER] = call.node
        signer = SigV4Auth(credentials, "s3", self._s3.meta.region_name or "us-east-1")
        request.headers["X-Amz-Content-SHA256"] = signer.payload(request)
        signer.add_auth(request)
        return request.prepare()

    async def close(self) -> None:
        await self._s3.close()


@dataclass(frozen=True)
class Nodes:
    """The JSON ports of nodes, as `host:port`, and the folder of a credential if the cluster has TLS."""

    addresses: Sequence[str]
    credentials: str | os.PathLike[str] | None = None

    def __post_init__(self) -> None:
        if isinstance(self.addresses, str):
            object.__setattr__(self, "addresses", [each.strip() for each in self.addresses.split(",")])
        if not self.addresses or not all(re.fullmatch(r"[^/@\s]+:\d+", each) for each in self.addresses):
            raise ValueError(f"give each node as host:port, and not {self.addresses!r}")

    async def connect(self) -> Transport:
        return _NodeTransport(self)


class _NodeTransport:
    """Asks the nodes in turn. One that answers moves to the front, and one that does not to the back."""

    def __init__(self, nodes: Nodes) -> None:
        headers = {"Content-Type": "application/json"}
        self._tls: dict[str, Any] = {}
        if nodes.credentials is not None:
            folder = Path(nodes.credentials)
            token = re.search(r"^QUARRY_META_TOKEN=(\S+)", (folder / "keys.env").read_text(), re.MULTILINE)
            if not token:
                raise ValueError(f"{folder / 'keys.env'} has no QUARRY_META_TOKEN")
            headers["Authorization"] = f"Bearer {token[1]}"
            self._tls = {"ssl": ssl.create_default_context(cafile=folder / "ca.pem"),
                         "server_hostname": _NAME_OF_ANY_NODE}
        self._urls = [f"{'https' if self._tls else 'http'}://{address}" for address in nodes.addresses]
        random.SystemRandom().shuffle(self._urls)  # Neighbours in the list often fail together.
        self._http = aiohttp.ClientSession(headers=headers)

    async def send(self, call: Call, attempt: int) -> Response:
        if call.node:
            return await self._post(call, call.node)
        if call.tried.issuperset(self._urls):
            call.tried.clear()
        url = next(url for url in self._urls if url not in call.tried)
        call.tried.add(url)
        has_answered = False
        try:
            response = await self._post(call, url)
            has_answered = response.status not in _PASSING_FAILURES
            return response
        finally:
            self._urls.remove(url)
            self._urls.insert(0 if has_answered else len(self._urls), url)

    async def _post(self, call: Call, url: str) -> Response:
        try:
            async with self._http.post(f"{url}/v1/{call.operation}", data=call.body, allow_redirects=False,
                                       **self._tls) as response:
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            if call.node and isinstance(error, OSError) and error.errno == errno.ECONNREFUSED:
                raise SnapshotLost("PinLost", f"{url} has stopped") from error
            raise Unavailable("Unavailable", f"{url}: {error}") from error
        return Response(response.status, body, url)

    async def close(self) -> None:
        await self._http.close()


def _of_tls(error: Exception, cause: object) -> QuarryError:
    if isinstance(cause, aiohttp.ClientConnectorCertificateError):
        return NotServed("UntrustedCertificate", str(error))
    return Unavailable("Unavailable", str(error))
