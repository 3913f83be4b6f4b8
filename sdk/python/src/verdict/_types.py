"""What calls take, return and raise."""
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple


def parse_time(text: str) -> datetime:
    text = re.sub(r"(\.\d{6})\d+", r"\1", text)  # a datetime has no nanoseconds
    return datetime.strptime(text, "%Y-%m-%dT%H:%M:%S.%f%z" if "." in text else "%Y-%m-%dT%H:%M:%S%z")


class Proposal(NamedTuple):
    """One proposal of a batch."""

    slot: str
    value: bytes | str
    key: str | None = None


class Decision(NamedTuple):
    """A slot's decision. `won` is true for exactly one proposal, even among several of the same value."""

    value: bytes
    won: bool

    def __bool__(self) -> bool:
        raise TypeError("a loser gets a Decision too; test its .won")


@dataclass(frozen=True)
class Outcome:
    """The recorded result of `once`. It came from the run numbered `fence`, and `ran` says whether that was this call's."""

    value: bytes
    fence: int
    ran: bool


@dataclass(frozen=True)
class Listed:
    """One decision of a listing. `at` is when a node first saw the winning proposal, by its own clock."""

    slot: str
    value: bytes
    winner: str  # the identity whose proposal won; empty without TLS
    key: str  # of that proposal; empty if the winner is another identity than the reader
    at: datetime


class _Page(NamedTuple):
    decisions: list[Listed]
    next: str


class Page(_Page):
    """Some decisions, perhaps none. `next` is the cursor of the next page, and empty on the last. It unpacks as those two."""

    retired: Sequence[dict[str, Any]] = ()  # ranges of slots whose decisions are no longer known, and are left out


@dataclass(frozen=True)
class Update:
    """What a watch has learnt since its last update, perhaps nothing. Store `cursor` only after dealing with the rest."""

    decisions: list[Listed]
    retired: list[dict[str, Any]]  # ranges of slots whose decisions are no longer known, and may be missing from the watch
    conflicts: list[str]  # slots that were decided twice; do not act on them
    cursor: str
    complete: datetime | None  # every decision that any client was told before this time has now been given
    waiting: str  # why some group makes no progress, if one does not


class Entry(NamedTuple):
    """A value, and its number in its chain."""

    number: int
    value: bytes


class ClaimResult(NamedTuple):
    """A claim has `won` all its names. Or else it holds none, and `name` is one that the claim of `owner` holds."""

    won: bool
    name: str
    owner: str

    def __bool__(self) -> bool:
        raise TypeError("a loser gets a ClaimResult too; test its .won")


class Leader(NamedTuple):
    """How an election stands. `term` is 0 before the first, and `held` is false once its holder has resigned or fallen silent."""

    term: int
    held: bool
    holder: str


class VerdictError(Exception):
    """The base of every error that this package raises."""


class Invalid(VerdictError, ValueError):
    """A name, key, value or setting was rejected, or a proxy changed the request. Nothing was proposed."""


class Denied(VerdictError):
    """The credential is not valid, or has no right to the slot. Nothing was proposed."""


class Undecided(VerdictError):
    """The slot has no decision. That is no licence to act, since a proposal in flight may still win."""


class Unavailable(VerdictError):
    """No answer came in time. From a proposal, it also says that nothing was sent."""


class Sealed(VerdictError):
    """The slot was sealed while it had no decision. No proposal has won it, and none ever can. The answer is final."""


class Retired(VerdictError):
    """The slot may have been decided, even for this very proposal, but that is no longer known. The answer is final."""


class NotHead(VerdictError):
    """The entry after which to append is not the chain's head. Nothing was appended."""


class BeyondHead(NotHead):
    """The chain has no such entry yet."""


class Conflict(VerdictError):
    """Replicas hold two decisions for the slot, and it gives no answer until an operator settles that."""


class OutcomeUnknown(VerdictError):
    """A proposal was sent and not answered, and may win at any time. To find out, propose the same value with `key`.

    From `once` it has no key, and says that a claim was not answered. The action has not run, so call `once` again.
    """

    def __init__(self, slot: str, key: str, reason: str) -> None:
        super().__init__(slot, key, reason)
        self.slot, self.key, self.reason = slot, key, reason

    def __str__(self) -> str:
        if not self.key:
            return f"the action has not run, but the outcome of its claim is unknown: {self.reason}; call again"
        return f"the outcome is unknown: {self.reason}; repeat the call for {self.slot!r} with this error's key"

    def __repr__(self) -> str:
        return f"OutcomeUnknown({str(self)!r})"  # without the key, since whoever has it can be told "won"


class Mismatch(VerdictError):
    """The name of a `once` was claimed for another request."""


class InProgress(VerdictError):
    """The run numbered `fence` has recorded nothing yet. `owner` says who claimed it, and when."""

    def __init__(self, fence: int, owner: str) -> None:
        super().__init__(fence, owner)
        self.fence, self.owner = fence, owner

    def __str__(self) -> str:
        return f"run {self.fence} is in progress, claimed by {self.owner}; ask again, or take over if its owner is dead"


class Unfinished(VerdictError):
    """The run numbered `fence` was claimed by `owner`, and may have taken effect. The name was sealed before its end was recorded."""

    def __init__(self, fence: int, owner: str) -> None:
        super().__init__(fence, owner)
        self.fence, self.owner = fence, owner

    def __str__(self) -> str:
        return f"run {self.fence}, claimed by {self.owner}, may have taken effect, but the name was sealed before its end was recorded"


class Failed(VerdictError):
    """The run numbered `fence` failed, and that is recorded for good."""

    def __init__(self, fence: int, message: str) -> None:
        super().__init__(fence, message)
        self.fence, self.message = fence, message

    def __str__(self) -> str:
        return f"run {self.fence} failed: {self.message}"


class Released(VerdictError):
    """This call's action declared that nothing happened, and that is recorded. The next call runs the action again."""

    def __init__(self, fence: int, message: str) -> None:
        super().__init__(fence, message)
        self.fence, self.message = fence, message

    def __str__(self) -> str:
        return f"run {self.fence} did nothing, so the action may run again: {self.message}"


class NotRecorded(VerdictError):
    """This call ran the action, and does not know whether its end was recorded. `value` is None if it gave no result."""

    def __init__(self, fence: int, value: bytes | None) -> None:
        super().__init__(fence, value)
        self.fence, self.value = fence, value

    def __str__(self) -> str:
        return f"run {self.fence} has ended, but may not be recorded; call once again to find out"


class FinalFailure(Exception):
    """Raised by an action that knows it has failed for good. Every caller then gets Failed with this message, for ever."""


class NothingHappened(Exception):
    """Raised by an action that knows it had no effect, and can have none later. Its caller gets Released."""


class Abandon(Exception):
    """The action ran and may have taken effect, but gave neither a result nor a declaration.

    Unless it is a ResultLost, nothing is recorded, and the name stays in progress until a takeover. An action may raise this itself.
    """


class ResultLost(Abandon, VerdictError):
    """The run numbered `fence` succeeded, but gave a result that cannot be recorded. Every caller gets this, and the action never runs again."""

    def __init__(self, fence: int, message: str) -> None:
        super().__init__(fence, message)
        self.fence, self.message = fence, message

    def __str__(self) -> str:
        return f"run {self.fence} has ended and will not be repeated, but its result is lost: {self.message}"
