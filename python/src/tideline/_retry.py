"""Sends requests again, so that a write takes effect once and no error hides one that did."""

import random
import secrets
import time
from typing import Any

from ._transport import CONNECT_SECONDS, NeverSent, Request, Transport
from .errors import Error, OutcomeUnknown, Refused, Unreachable

# Well inside the ten minutes for which a node remembers an idempotency key.
MAX_RETRY_SECONDS = 300.0

_PASSING = {"joining", "repairing", "unavailable", "outcome_unknown"}
# Of the 5xx codes, only these say that the attempt changed nothing.
_HARMLESS = {"joining", "keys_lost", "removed", "home_unreachable", "home_closed"}


class Backoff:
    """Paces the attempts at one request. Its time counts from the first failure."""

    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._deadline: float | None = None
        self._pause = 0.0125

    def wait(self, error: Error) -> bool:
        """Sleeps and returns True if the request might succeed next time, and there is time left."""
        if self._deadline is None:
            self._deadline = time.monotonic() + self._seconds
        is_passing = isinstance(error, Unreachable) or isinstance(error, Refused) and error.code in _PASSING
        if not is_passing or time.monotonic() >= self._deadline:
            return False
        asked = error.retry_after if isinstance(error, Refused) and error.code == "unavailable" else 0
        time.sleep(max(self._pause, min(asked, self._seconds)) * random.uniform(1, 2))
        self._pause = min(2 * self._pause, 0.5)
        return True


class _Moment:
    def __init__(self) -> None:
        self._steady, self._wall = time.monotonic(), time.time()

    def age(self) -> float:
        # The steady clock stands still while a machine is suspended.
        return max(time.monotonic() - self._steady, time.time() - self._wall)


def read(transport: Transport, request: Request, seconds: float) -> Any:
    backoff = Backoff(seconds)
    while True:
        try:
            return transport.call(request)
        except Error as error:
            if not backoff.wait(error):
                raise


def write(transport: Transport, request: Request, seconds: float, key: str | None) -> Any:
    """Sends a write under an idempotency key, which it makes up if it is given none."""
    try:
        return change(transport, request, seconds, key or secrets.token_urlsafe(16))
    except Refused as refused:
        if key or refused.code != "keys_lost":
            raise
    # A node that has lost some keys refuses all that it does not know. No attempt has taken effect.
    return change(transport, request, 0, None)


def change(transport: Transport, request: Request, seconds: float, key: str | None) -> Any:
    """Sends a request that changes something. If it has no key, it must be safe to repeat."""
    if key:
        request = request.with_header("Idempotency-Key", key)
    backoff, began = Backoff(seconds), _Moment()
    doubt: _Moment | None = None  # when the first attempt that may have taken effect began
    while True:
        sent = _Moment()
        if doubt and key:
            # A node that has lost its disk since then refuses. That may happen while we connect.
            request = request.with_header("Tideline-First-Sent", f"{doubt.age() + CONNECT_SECONDS:.3f}s")
        try:
            return transport.call(request)
        except Error as error:
            if not doubt and _may_have_taken_effect(error):
                doubt = sent
            if began.age() < MAX_RETRY_SECONDS and backoff.wait(error):
                continue
            if doubt and not (key and _settles_the_key(error)):
                raise OutcomeUnknown(f"the write may have taken effect: {error}", key) from error
            raise


def _may_have_taken_effect(error: Error) -> bool:
    if isinstance(error, Refused):
        return error.status >= 500 and error.code not in _HARMLESS and not error.problem.get("nothing_written")
    return isinstance(error, Unreachable) and not isinstance(error, NeverSent)


def _settles_the_key(error: Error) -> bool:
    """Reports whether the node refused after it had looked for an earlier attempt."""
    return isinstance(error, Refused) and error.status < 500 and error.status not in (401, 403)
