"""The calls that an application makes."""

import copy
import dataclasses
import datetime
import math
import time
import urllib.parse
from collections.abc import Generator, Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any, BinaryIO, Literal, Self, cast

from . import _files, _retry
from ._transport import Request, Transport, encode
from .errors import Error
from .types import (
    Changes,
    DeclaredHistory,
    Doc,
    Edit,
    Event,
    File,
    FileReceipt,
    Fleet,
    Index,
    Page,
    QuarantineEntry,
    Read,
    Receipt,
    RecordPage,
    Rule,
    Totals,
)

Duration = float | datetime.timedelta  # a number is seconds
TTL = Duration | Literal["never"]
Selector = Mapping[str, Any]

_MAX_PAGE = 1000


class Client:
    """Calls one node, since that is where it reads its own writes. Threads may share it.

    A request that fails for a passing reason is sent again for retry_for seconds. Each write has an
    idempotency key, so it takes effect once. A token goes only over TLS or to this machine, unless
    cleartext_token is set. ca is the PEM file of a private authority. timeout is how long the node may stay silent.
    """

    def __init__(
        self,
        url: str = "http://127.0.0.1:7400",
        *,
        token: str | None = None,
        cleartext_token: bool = False,
        ca: str | None = None,
        retry_for: float = 15,
        timeout: float = 120,
    ) -> None:
        if not 0 <= retry_for <= _retry.MAX_RETRY_SECONDS:
            raise ValueError(f"retry_for must be from 0 to {_retry.MAX_RETRY_SECONDS:.0f} seconds")
        self._transport = Transport(url, token, cleartext_token, ca, timeout)
        self._retry_for = retry_for
        self._after: str | None = None
        self._actor: str | None = None

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def after(self, *changes: str) -> Self:
        """Returns a client whose requests wait until the node shows those writes, each named by a receipt's change."""
        waiting = copy.copy(self)
        waiting._after = ",".join(changes)
        return waiting

    def acting_for(self, actor: str) -> Self:
        """Returns a client whose writes name that person or program in their records of history."""
        acting = copy.copy(self)
        acting._actor = actor.encode().decode("latin-1")  # which is how a header is sent, so the node gets UTF-8
        return acting

    def get(self, key: str) -> Read:
        """Reads a document, or raises NotFound."""
        return cast(Read, self._read(Request("GET", _path("docs", key))))

    def scan(self, prefix: str = "") -> Iterator[Doc]:
        """Yields the documents under a prefix, in key order. It reads by pages, so it may see later writes."""
        return self._list("/v1/docs", "docs", {"prefix": prefix})

    def conflicts(self, prefix: str = "") -> Iterator[Doc]:
        """Yields the documents that have conflicts."""
        return self._list("/v1/conflicts", "docs", {"prefix": prefix})

    def query(
        self,
        prefix: str = "",
        where: Selector | None = None,
        *,
        fields: Sequence[str] = (),
        sort: Sequence[str] = (),
        descending: bool = False,
        limit: int | None = None,
    ) -> Iterator[Doc]:
        """Yields the documents that match, or the first limit of them. A sort needs an index."""
        after, left = None, math.inf if limit is None else limit
        while left > 0:
            page = self.query_page(
                prefix, where, fields=fields, sort=sort, descending=descending, after=after,
                limit=int(min(left, _MAX_PAGE)),
            )
            yield from page["docs"]
            after, left = page["next"], left - len(page["docs"])
            if after is None:
                return

    def query_page(
        self,
        prefix: str = "",
        where: Selector | None = None,
        *,
        fields: Sequence[str] = (),
        sort: Sequence[str] = (),
        descending: bool = False,
        after: str | None = None,
        limit: int = 100,
    ) -> Page:
        """Reads one page, from one view. Only a page whose next is None is the last, however short it is."""
        body = _given(
            prefix=prefix, where=where, fields=_names(fields), sort=_names(sort), descending=descending, after=after
        )
        body["limit"] = limit
        return cast(Page, self._read(Request("POST", "/v1/query", body=encode(body))))

    def totals(
        self, prefix: str = "", where: Selector | None = None, *, group_by: str | None = None, sum: Sequence[str] = ()
    ) -> Totals:
        """Counts and sums the documents that match. Numbers with a fraction are Decimals, so sums stay exact."""
        body = encode(_given(prefix=prefix, where=where, group_by=group_by, sum=_names(sum)))
        return cast(Totals, self._read(Request("POST", "/v1/totals", body=body, parse_float=Decimal)))

    def put(
        self,
        key: str,
        doc: Mapping[str, Any],
        *,
        if_match: str | None = None,
        if_absent: bool = False,
        ttl: TTL | None = None,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> Receipt:
        """Replaces or creates a document. If the wait for copies runs out, the receipt shows fewer."""
        request = Request("PUT", _path("docs", key), {"ttl": _ttl(ttl)}, _condition(if_match, if_absent), encode(doc))
        return self._write(request, copies, wait, idempotency_key)

    def patch(
        self,
        key: str,
        patch: Mapping[str, Any],
        *,
        if_match: str | None = None,
        if_absent: bool = False,
        ttl: TTL | None = None,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> Receipt:
        """Sets the fields that it names, and removes those that are None. It creates a missing document."""
        headers = _condition(if_match, if_absent)
        request = Request("PATCH", _path("docs", key), {"ttl": _ttl(ttl)}, headers, encode(patch))
        return self._write(request, copies, wait, idempotency_key)

    def increment(
        self,
        key: str,
        amounts: Mapping[str, Any],
        *,
        min: int | None = None,
        if_match: str | None = None,
        if_absent: bool = False,
        ttl: TTL | None = None,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> Receipt:
        """Adds to integer fields. In a zone, the home refuses to take one below min."""
        params = {"ttl": _ttl(ttl), "min": min}
        request = Request("POST", _path("increment", key), params, _condition(if_match, if_absent), encode(amounts))
        return self._write(request, copies, wait, idempotency_key)

    def delete(
        self,
        key: str,
        *,
        if_match: str | None = None,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> Receipt:
        """Deletes a document. It succeeds if there is none."""
        request = Request("DELETE", _path("docs", key), headers=_condition(if_match, False))
        return self._write(request, copies, wait, idempotency_key)

    def batch(
        self,
        edits: Sequence[Edit],
        *,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> Receipt:
        """Makes all of the edits, or none."""
        request = Request("POST", "/v1/batch", body=encode({"edits": list(edits)}))
        return self._write(request, copies, wait, idempotency_key)

    def watch(
        self,
        prefix: str = "",
        *,
        docs: bool = False,
        where: Selector | None = None,
        fields: Sequence[str] = (),
        after: str | None = None,
    ) -> Generator[Event, None, None]:
        """Yields events for ever. Scan on the first and on each reset, and read the keys that a change names.

        Once it has begun it outlives any outage of the node, unless retry_for is 0. after is an event's id.
        """
        selector = None if where is None else encode(where).decode()
        params = _given(prefix=prefix, docs=docs and "true", where=selector, fields=",".join(_names(fields)))
        backoff, begun = _retry.Backoff(self._retry_for), False
        while True:
            request = self._waiting(Request("GET", "/v1/watch", {**params, "last_event_id": after}))
            try:
                for event in self._transport.events(request):
                    if begun and event["type"] == "ready":
                        event["type"] = "view"  # a resumption is no news, but its view may be
                    after, backoff, begun = event["id"], _retry.Backoff(self._patience()), True
                    yield event
            except Error as error:
                if not backoff.wait(error):
                    raise

    def changes(self, prefix: str = "", since: str | None = None, *, limit: int = _MAX_PAGE) -> Changes:
        """Reads one page of the net change since a cursor, which is an earlier page's next. May raise CursorGone."""
        return cast(Changes, self._read(_feed(prefix, since, limit)))

    def follow(self, prefix: str = "", since: str | None = None, *, every: float = 1) -> Iterator[Changes]:
        """Yields the feed's pages for ever, asking every so many seconds once it has caught up.

        Once it has begun it outlives any outage of the node, unless retry_for is 0. May raise CursorGone.
        """
        page = self.changes(prefix, since)
        while True:
            since, more = page["next"], page["more"]
            yield page
            if not more:
                time.sleep(every)
            page = _retry.read(self._transport, self._waiting(_feed(prefix, since, _MAX_PAGE)), self._patience())

    def quarantine(
        self, prefix: str = "", *, reason: str | None = None, node: str | None = None
    ) -> Iterator[QuarantineEntry]:
        """Yields the writes that lost a race."""
        return self._list("/v1/quarantine", "entries", {"prefix": prefix, "reason": reason, "node": node})

    def retry(self, entry_id: str, *, idempotency_key: str | None = None) -> Receipt:
        """Writes a quarantine entry's values afresh, and ends the entry."""
        return self._write(Request("POST", _path("quarantine", entry_id) + "/retry"), None, None, idempotency_key)

    def discard(self, entry_id: str, *, idempotency_key: str | None = None) -> Receipt:
        """Drops a quarantine entry and its values."""
        return self._write(Request("DELETE", _path("quarantine", entry_id)), None, None, idempotency_key)

    def put_file(
        self,
        key: str,
        content: bytes | BinaryIO,
        *,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> FileReceipt:
        """Streams up to 1 GiB to the node, in place of the files that it has under the key."""
        request = _files.upload(_path("files", key), content)
        return cast(FileReceipt, self._write(request, copies, wait, idempotency_key))

    def get_file(self, key: str, out: BinaryIO, *, upload: str | None = None) -> str:
        """Writes a file to out, checks its hash, and returns its upload. After an error, what was written is useless.

        It waits for as long as the node is fetching the bytes. upload may name one of the file's conflicts.
        """
        request = self._waiting(Request("GET", _path("files", key), {"upload": upload}))
        return _files.download(self._transport, request, self._retry_for, out)

    def files(self, prefix: str = "") -> Iterator[File]:
        """Yields descriptions, and fetches no bytes."""
        return self._list("/v1/files", "files", {"prefix": prefix})

    def delete_file(
        self,
        key: str,
        *,
        upload: str | None = None,
        copies: int | None = None,
        wait: Duration | None = None,
        idempotency_key: str | None = None,
    ) -> Receipt:
        """Erases the uploads that the node has seen under the key, or only one."""
        return self._write(Request("DELETE", _path("files", key), {"upload": upload}), copies, wait, idempotency_key)

    def put_index(self, name: str, prefix: str, fields: Sequence[str]) -> Index:
        """Declares an index for the whole swarm. Each node then builds it in the background."""
        body = encode({"prefix": prefix, "fields": _names(fields)})
        return cast(Index, self._declare(Request("PUT", _path("indexes", name), body=body)))

    def index(self, name: str) -> Index:
        return cast(Index, self._read(Request("GET", _path("indexes", name))))

    def delete_index(self, name: str) -> None:
        self._declare(Request("DELETE", _path("indexes", name)))

    def put_rule(self, name: str, prefix: str, require: Selector | None = None, *, create_only: bool = False) -> Rule:
        """Has every node refuse a write under the prefix that would leave a document which does not match."""
        body = encode(_given(require=require, create_only=create_only) | {"prefix": prefix})
        return cast(Rule, self._declare(Request("PUT", _path("rules", name), body=body)))

    def rule(self, name: str, *, count: bool = True) -> Rule:
        """Says which sites the rule is waiting for. To count its violations reads every document under it."""
        return cast(Rule, self._read(Request("GET", _path("rules", name), {"count": None if count else "false"})))

    def violations(self, name: str) -> Iterator[Doc]:
        """Yields the documents that break a rule."""
        return self._list(_path("rules", name) + "/violations", "docs", {})

    def delete_rule(self, name: str) -> None:
        self._declare(Request("DELETE", _path("rules", name)))

    def put_history(self, name: str, prefix: str, *, keep: Duration | None = None) -> DeclaredHistory:
        """Has every node record its writes under the prefix. With no keep, the records last for ever."""
        body = encode(_given(keep=_duration(keep)) | {"prefix": prefix})
        return cast(DeclaredHistory, self._declare(Request("PUT", _path("histories", name), body=body)))

    def histories(self) -> list[DeclaredHistory]:
        return cast(list[DeclaredHistory], self._read(Request("GET", "/v1/histories"))["histories"])

    def delete_history(self, name: str) -> None:
        """Ends the recording, and erases no record."""
        self._declare(Request("DELETE", _path("histories", name)))

    def history(self, key: str, *, after: str | None = None, limit: int = _MAX_PAGE) -> RecordPage:
        """Reads a page of a key's records, oldest first. Pass its "next" as after, until that is None."""
        return cast(RecordPage, self._read(Request("GET", _path("history", key), {"after": after, "limit": limit})))

    def erase_history(self, key: str) -> Receipt:
        """Erases a key's records until now, at every site. It is not retried, since that could erase later ones."""
        request = self._waiting(Request("DELETE", _path("history", key)))
        return cast(Receipt, _retry.change(self._transport, request, 0, None))

    def status(self) -> dict[str, Any]:
        """Describes the node."""
        return cast(dict[str, Any], self._read(Request("GET", "/v1/status")))

    def fleet(self) -> Fleet:
        """Says how every depot and leaf is. Any full node answers, and a leaf refuses."""
        return cast(Fleet, self._read(Request("GET", "/v1/fleet")))

    def _patience(self) -> float:
        return math.inf if self._retry_for else 0

    def _waiting(self, request: Request) -> Request:
        if self._actor:
            request = request.with_header("Tideline-Actor", self._actor)
        return request.with_header("Tideline-After", self._after) if self._after else request

    def _read(self, request: Request) -> Any:
        return _retry.read(self._transport, self._waiting(request), self._retry_for)

    def _declare(self, request: Request) -> Any:
        return _retry.change(self._transport, self._waiting(request), self._retry_for, None)

    def _write(self, request: Request, copies: int | None, wait: Duration | None, key: str | None) -> Receipt:
        request = dataclasses.replace(request, params={**request.params, "copies": copies, "wait": _duration(wait)})
        return cast(Receipt, _retry.write(self._transport, self._waiting(request), self._retry_for, key))

    def _list(self, path: str, member: str, params: Mapping[str, object]) -> Iterator[Any]:
        after = None
        while True:
            page = self._read(Request("GET", path, {**params, "after": after, "limit": _MAX_PAGE}))
            yield from page[member]
            if (after := page["next"]) is None:
                return


def _path(kind: str, name: str) -> str:
    return f"/v1/{kind}/{urllib.parse.quote(name, safe='')}"


def _feed(prefix: str, since: str | None, limit: int) -> Request:
    return Request("GET", "/v1/changes", {"prefix": prefix, "since": since, "limit": limit})


def _given(**members: object) -> dict[str, object]:
    return {name: value for name, value in members.items() if value}


def _names(fields: Sequence[str]) -> list[str]:
    return [fields] if isinstance(fields, str) else list(fields)


def _condition(if_match: str | None, if_absent: bool) -> dict[str, str]:
    headers = {"If-None-Match": "*"} if if_absent else {}
    if if_match is not None:
        headers["If-Match"] = if_match if if_match == "*" else f'"{if_match}"'
    return headers


def _duration(duration: Duration | None) -> str | None:
    if duration is None:
        return None
    seconds = duration.total_seconds() if isinstance(duration, datetime.timedelta) else duration
    return f"{seconds:.3f}s"


def _ttl(ttl: TTL | None) -> str | None:
    return ttl if isinstance(ttl, str) else _duration(ttl)
