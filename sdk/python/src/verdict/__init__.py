"""A client for Verdict, a replicated service of named write-once slots.

    with verdict.Client() as client:
        value, won = client.propose("batch/42/owner", "alice")
"""
from ._blocking import Client
from ._client import AsyncClient
from ._types import (
    Abandon,
    Conflict,
    Decision,
    Denied,
    Failed,
    InProgress,
    Invalid,
    Listed,
    Mismatch,
    NotRecorded,
    Outcome,
    OutcomeUnknown,
    Page,
    Proposal,
    Unavailable,
    Undecided,
    VerdictError,
)

__all__ = [
    "Abandon",
    "AsyncClient",
    "Client",
    "Conflict",
    "Decision",
    "Denied",
    "Failed",
    "InProgress",
    "Invalid",
    "Listed",
    "Mismatch",
    "NotRecorded",
    "Outcome",
    "OutcomeUnknown",
    "Page",
    "Proposal",
    "Unavailable",
    "Undecided",
    "VerdictError",
]
