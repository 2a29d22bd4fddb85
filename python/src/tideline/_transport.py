"""Sends one request to one node, once."""

import contextlib
import dataclasses
import ipaddress
import json
import ssl
import urllib.parse
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import urllib3

from .errors import Error, Unreachable, refusal

CONNECT_SECONDS = 10.0
_KEPT_CONNECTIONS = 32
# A node sends something on a watch every 5 s.
_WATCH_SILENCE_SECONDS = 20.0


class NeverSent(Unreachable):
    """No connection could be made, so the node cannot have got the request."""


@dataclasses.dataclass(frozen=True)
class Request:
    method: str
    path: str
    params: Mapping[str, object] = dataclasses.field(default_factory=dict)  # those that are None are left out
    headers: Mapping[str, str] = dataclasses.field(default_factory=dict)
    body: bytes | None = None
    parse_float: Callable[[str], object] = float
    stream: Callable[[], Iterator[bytes]] | None = None  # makes each attempt's body

    def with_header(self, name: str, value: str) -> "Request":
        return dataclasses.replace(self, headers={**self.headers, name: value})

    def target(self) -> str:
        params = {name: value for name, value in self.params.items() if value is not None}
        return f"{self.path}?{urllib.parse.urlencode(params)}" if params else self.path


def encode(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False, allow_nan=False).encode()


class Transport:
    def __init__(self, url: str, token: str | None, cleartext_token: bool, ca: str | None, timeout: float) -> None:
        self._url = url.rstrip("/") if "://" in url else "http://" + url.rstrip("/")
        parts = urllib.parse.urlsplit(self._url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"{url!r} is not a URL such as http://127.0.0.1:7400")
        if token and parts.scheme == "http" and not cleartext_token and not _is_loopback(parts.hostname):
            raise ValueError(f"{parts.hostname}: a token is not sent beyond this machine without TLS")
        self._root = parts.path
        self._timeout = timeout
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        options = {"ca_certs": ca, "cert_reqs": "CERT_REQUIRED"} if parts.scheme == "https" else {}
        self._pool = urllib3.connection_from_url(self._url, maxsize=_KEPT_CONNECTIONS, **options)

    def close(self) -> None:
        self._pool.close()

    def call(self, request: Request) -> Any:
        with self._open(request, self._timeout) as response:
            body = response.read()
        try:
            return json.loads(body, parse_float=request.parse_float)
        except ValueError as error:
            raise Unreachable(f"{self._url} did not answer with JSON: {body[:200]!r}") from error

    def stream(self, request: Request) -> contextlib.AbstractContextManager[Any]:
        """Gives a successful answer, whose body has yet to be read."""
        return self._open(request, self._timeout)

    def events(self, request: Request) -> Iterator[Any]:
        """Yields the data of server-sent events. It ends only by an error."""
        with self._open(request, _WATCH_SILENCE_SECONDS) as response:
            # An event's data is one line that repeats its name and id. It counts once its blank line has come.
            data = b""
            for line in response:
                if line.startswith(b"data:"):
                    data = line.removeprefix(b"data:")
                elif line == b"\n" and data:
                    yield json.loads(data)
                    data = b""
        raise Unreachable(f"{self._url} ended the watch")

    @contextlib.contextmanager
    def _open(self, request: Request, timeout: float) -> Iterator[Any]:
        try:
            response = self._pool.urlopen(
                request.method,
                self._root + request.target(),
                body=request.stream() if request.stream else request.body,
                headers={**self._headers, **request.headers},
                timeout=urllib3.Timeout(connect=CONNECT_SECONDS, read=timeout),
                retries=False,
                redirect=False,  # a write would come back as a GET, and pass for done
                preload_content=False,
                enforce_content_length=True,
            )
            try:
                if response.status not in (200, 202, 206):
                    raise self._failure(response.status, response.headers, response.read())
                yield response
            finally:
                response.close()  # which drops the connection only if the answer was not read to its end
                response.release_conn()
        except urllib3.exceptions.ClosedPoolError as error:
            raise Error("the client is closed") from error
        except urllib3.exceptions.ConnectTimeoutError as error:
            raise NeverSent(f"cannot connect to {self._url}: {error}") from error
        except urllib3.exceptions.HTTPError as error:
            if error.args and isinstance(error.args[0], ssl.SSLCertVerificationError):
                raise Error(f"{self._url} is not trusted: {error}") from error
            raise Unreachable(f"no answer from {self._url}: {error}") from error

    def _failure(self, status: int, headers: Mapping[str, str], body: bytes) -> Error:
        if "Location" in headers and status < 400:
            return Error(f"{self._url} redirects to {headers['Location']}; use that address")
        with contextlib.suppress(ValueError, KeyError, TypeError):
            return refusal(json.loads(body), float(headers.get("Retry-After", 0)))
        # It came from a proxy, which may have passed the request on.
        return (Unreachable if status >= 500 else Error)(f"{self._url} answered {status}: {body[:200]!r}")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
