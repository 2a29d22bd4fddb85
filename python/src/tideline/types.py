"""The API's JSON, as plain dictionaries. docs/api.md says what each member means. Times are in RFC 3339 form."""

from decimal import Decimal
from typing import Any, Literal, NotRequired, TypedDict

Document = dict[str, Any]


class Epoch(TypedDict):
    number: int
    hash: str


class View(TypedDict):
    epoch: Epoch
    stale: bool


class Conflict(TypedDict):
    value: Any
    node: str
    time: str


class Doc(TypedDict):
    key: str
    doc: Document
    version: str
    conflicts: dict[str, list[Conflict]]
    more_conflicts: NotRequired[int]
    quarantined: list[str]
    more_quarantined: NotRequired[int]
    final: bool
    expires: NotRequired[str]


class Read(Doc, View):
    pass


class Page(View):
    docs: list[Doc]
    next: str | None
    index: NotRequired[str]
    partial: NotRequired[bool]


class Edit(TypedDict):
    op: Literal["put", "patch", "increment", "delete"]
    key: str
    doc: NotRequired[Document]
    if_match: NotRequired[str]
    if_absent: NotRequired[bool]
    check_only: NotRequired[bool]
    ttl: NotRequired[str]
    min: NotRequired[int]


class Receipt(View):
    change: str
    version: str
    copies: NotRequired[int]
    final: NotRequired[bool]


class Group(TypedDict):
    value: Any
    count: int
    sum: dict[str, int | Decimal]
    not_numbers: NotRequired[dict[str, int]]
    missing: NotRequired[dict[str, int]]


class Totals(View):
    groups: list[Group]
    index: NotRequired[str]
    partial: NotRequired[bool]


class Index(TypedDict):
    name: str
    prefix: str
    fields: list[str]
    state: Literal["building", "ready"]
    progress: float


class Rule(TypedDict):
    name: str
    prefix: str
    require: NotRequired[dict[str, Any]]
    create_only: bool
    waiting_for: NotRequired[list[str]]
    settled: bool
    violations: NotRequired[int]


class DeclaredHistory(TypedDict):
    name: str
    prefix: str
    keep: NotRequired[str]
    waiting_for: NotRequired[list[str]]


class LostTo(TypedDict):
    id: str
    reason: str


class Record(TypedDict):
    change: str
    node: str
    via: NotRequired[str]
    token: str
    actor: str
    time: str
    op: str
    before: dict[str, Any] | None
    after: dict[str, Any] | None
    lost: NotRequired[list[LostTo]]


class RecordPage(View):
    records: list[Record]
    next: str | None
    complete_from: dict[str, str]
    complete_until: dict[str, str]
    silent: list[str]
    erased: NotRequired[dict[str, str]]
    lost_unknown: NotRequired[list[str]]


class Changed(Doc):
    deleted: bool
    unmatched: NotRequired[bool]


class Event(View):
    type: Literal["ready", "change", "view", "reset"]
    id: str
    keys: NotRequired[list[str]]
    docs: NotRequired[list[Changed]]


class Change(TypedDict):
    key: str
    doc: NotRequired[Document]
    deleted: NotRequired[bool]
    for_good: NotRequired[bool]


class Changes(View):
    changes: list[Change]
    next: str
    more: bool


class QuarantineEntry(TypedDict):
    id: str
    key: str
    reason: str
    doc: Document
    node: str
    time: str
    final: bool
    change: NotRequired[str]
    deletes: NotRequired[bool]


class Site(TypedDict):
    name: str
    kind: Literal["depot", "leaf"]
    state: str
    stage: NotRequired[str]
    upstream: NotRequired[str]
    last_heard: NotRequired[str]
    unsent: NotRequired[int]
    unsent_files: NotRequired[int]
    seconds_left: NotRequired[int]
    month_bytes: NotRequired[int]
    forecast_bytes: NotRequired[int]
    budget_bytes: NotRequired[int]
    reported: NotRequired[str]
    alarm_codes: NotRequired[list[str]]
    holds_up: NotRequired[list[str]]


class Fleet(TypedDict):
    time: str
    cut_off: bool
    sites: list[Site]


class File(TypedDict):
    key: str
    upload: str
    sha256: str
    size: int
    node: str
    time: str
    conflicts: NotRequired[list["File"]]


class FileReceipt(View):
    upload: str
    sha256: str
    size: int
    change: str
    copies: NotRequired[int]
