"""A client for Tideline, the replicated document store. docs/python.md is its manual."""

from .client import Client
from .errors import CursorGone, Error, NotFound, OutcomeUnknown, PreconditionFailed, Refused, RuleBroken, Unreachable

__all__ = [
    "Client",
    "CursorGone",
    "Error",
    "NotFound",
    "OutcomeUnknown",
    "PreconditionFailed",
    "Refused",
    "RuleBroken",
    "Unreachable",
]
