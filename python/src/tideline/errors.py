"""What a request can fail with."""

from typing import Any


class Error(Exception):
    """The base of this package's errors. Unless it is an OutcomeUnknown, the request changed nothing."""


class Unreachable(Error):
    """No whole answer came from the node."""


class OutcomeUnknown(Error):
    """A write may or may not have taken effect.

    To settle it, send the same write to the same node within ten minutes, with this idempotency_key.
    """

    def __init__(self, message: str, idempotency_key: str | None = None) -> None:
        super().__init__(message)
        self.idempotency_key = idempotency_key


class Refused(Error):
    """The node turned the request down. Branch on code. The whole problem document is in problem."""

    def __init__(self, problem: dict[str, Any], retry_after: float = 0) -> None:
        super().__init__(problem)
        self.problem = problem
        self.retry_after = retry_after  # the seconds that a busy node asks to be left alone
        self.code: str = problem["code"]
        self.status: int = problem["status"]

    def __str__(self) -> str:
        return f"{self.problem.get('detail')} ({self.code})"


class NotFound(Refused):
    """There is no such document, entry, index or rule."""


class PreconditionFailed(Refused):
    """A write's condition was false, or it would have taken a counter below its floor."""


class RuleBroken(Refused):
    """The write would have broken a rule."""


class CursorGone(Refused):
    """The node cannot serve that cursor. Start the feed again with none, and replace your copy."""


_BY_CODE: dict[str, type[Refused]] = {
    "not_found": NotFound,
    "precondition_failed": PreconditionFailed,
    "rule_broken": RuleBroken,
    "cursor_gone": CursorGone,
}


def refusal(problem: dict[str, Any], retry_after: float) -> Refused:
    return _BY_CODE.get(problem["code"], Refused)(problem, retry_after)
