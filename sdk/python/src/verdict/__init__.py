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
    FinalFailure,
    InProgress,
    Invalid,
    Listed,
    Mismatch,
    NothingHappened,
    NotRecorded,
    Outcome,
    OutcomeUnknown,
    Page,
    Proposal,
    Released,
    ResultLost,
    Retired,
    Sealed,
    Unavailable,
    Undecided,
    Unfinished,
    Update,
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
    "FinalFailure",
    "InProgress",
    "Invalid",
    "Listed",
    "Mismatch",
    "NotRecorded",
    "NothingHappened",
    "Outcome",
    "OutcomeUnknown",
    "Page",
    "Proposal",
    "Released",
    "ResultLost",
    "Retired",
    "Sealed",
    "Unavailable",
    "Undecided",
    "Unfinished",
    "Update",
    "VerdictError",
]
