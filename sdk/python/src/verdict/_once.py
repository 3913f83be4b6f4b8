"""The steps of `once`, but for the action. docs/once.md gives the layout that all packages share."""
import hashlib
import os
import re
import socket
import time
from typing import TYPE_CHECKING, NamedTuple

from ._types import (
    Abandon,
    Failed,
    FinalFailure,
    InProgress,
    Invalid,
    Mismatch,
    NothingHappened,
    NotRecorded,
    Outcome,
    Released,
    Unavailable,
    Undecided,
    VerdictError,
)

if TYPE_CHECKING:
    from ._client import AsyncClient

_LINE = re.compile(rb"once/2 (claim|result|failure|release) ([0-9a-f]{64}) ([1-9][0-9]{0,8})\n")
_LAYOUT_1_LINE = re.compile(rb"once/1 (?:claim ([0-9a-f]{64})|(result|failure))\n")
_MAX_NAME, _MAX_OWNER, _MAX_BODY = 480, 256, 65_000
_LOOKAHEAD = 16  # so many undecided slots in a row end a name's log, in which a restore can leave gaps


class _Record(NamedTuple):
    """The value of one slot."""

    kind: str
    digest: str
    fence: int
    body: bytes
    layout_1: bool = False

    @property
    def final(self) -> bool:
        return self.kind in ("result", "failure")

    @property
    def text(self) -> str:
        return self.body.decode(errors="replace")


def _decode(value: bytes, number: int, previous: _Record) -> _Record | None:
    if line := _LINE.match(value):
        return _Record(line[1].decode(), line[2].decode(), int(line[3]), value[line.end():])
    if line := _LAYOUT_1_LINE.match(value):
        if line[1]:
            return _Record("claim", line[1].decode(), number + 1, value[line.end():], True)
        if previous.layout_1:  # in which only a claim names its request
            return _Record(line[2].decode(), previous.digest, number, value[line.end():], True)
    return None


class Once:
    def __init__(self, client: "AsyncClient", name: str, request: bytes, action: object, take_over: int | None, timeout: float) -> None:
        if not isinstance(name, str) or not 1 <= len(name.encode(errors="replace")) <= _MAX_NAME:
            raise Invalid(f"the name must be text of 1 to {_MAX_NAME} bytes")
        if f"{name}" != name:  # to choose either could run the action again, since 0.1.0 took the first and other callers the second
            raise Invalid(f"the name prints as {f'{name}'!r} and equals {str.__str__(name)!r}; give the one that you mean as a plain str")
        if take_over is not None and (type(take_over) is not int or take_over < 1):  # True is an int too
            raise Invalid("take_over must be the fence of a run in progress, which is at least 1")
        self._client, self._name, self._can_run = client, name, callable(action)
        self._digest, self._take_over = hashlib.sha256(request).hexdigest(), take_over or 0
        self._deadline = time.monotonic() + timeout
        self._last, self._next = _Record("", "", 0, b""), 0  # the latest record seen, and the number of the slot after it
        self._own_fence = 0
        self._own_result: bytes | None = None
        self._declared: Exception | None = None
        self._recorded = False  # the last record is the end of this call's run

    def _slot(self, number: int) -> str:
        return f"{self._name}/once/{number}"

    def _left(self) -> float:
        return self._deadline - time.monotonic()

    def _advance(self, number: int, value: bytes) -> None:
        record = _decode(value, number, self._last)
        if record is None:
            raise Invalid(f"the slot {self._slot(number)!r} holds no record of once, or one whose claim was lost; read it to see what was done")
        if record.digest != self._digest:
            raise Mismatch(f"{self._name!r} was claimed for another request")
        self._last, self._next = record, number + 1

    async def _read_to_end(self) -> None:
        """Find the name's last record, past any gaps."""
        numbers = range(_LOOKAHEAD)
        while numbers:
            for number, answer in zip(numbers, await self._client._read_within(map(self._slot, numbers), self._left()), strict=True):
                if not isinstance(answer, VerdictError):
                    self._advance(number, answer)
                    if self._last.final:
                        return
                elif not isinstance(answer, Undecided):
                    raise answer
            numbers = range(numbers.stop, self._next + _LOOKAHEAD)

    def _encode(self, kind: str, fence: int, body: bytes) -> bytes:
        return f"once/2 {kind} {self._digest} {fence}\n".encode() + body

    async def _wait(self) -> bytes:
        try:
            return await self._client.wait(self._slot(self._next), timeout=self._left())
        except VerdictError as error:
            if self._own_fence or isinstance(error, (Undecided, Unavailable)):  # Denied would say that nothing has run
                raise self.in_progress() from error
            raise

    async def claim(self) -> int:
        """Return the fence with which to run the action, or 0 once another call has recorded a result or a failure."""
        await self._read_to_end()
        if self._take_over > self._last.fence:
            raise Invalid(f"{self._name!r} has no run {self._take_over} to take over")
        while not self._last.final:
            if self._last.kind == "claim" and self._last.fence != self._take_over:
                self._advance(self._next, await self._wait())
                continue
            if not self._can_run:  # it can replay a result, but must not claim
                raise Invalid("the action must be a function, which is given the fence")
            owner = f"{socket.gethostname()} pid {os.getpid()} at {time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())}"
            claim = self._encode("claim", self._last.fence + 1, _cut(owner, _MAX_OWNER))
            value, won = await self._client.propose(self._slot(self._next), claim, timeout=self._left())
            self._advance(self._next, value)
            if won:
                self._own_fence = self._last.fence
                break
        return self._own_fence

    def returned(self, result: object) -> None:
        """Take note of the action's result. One that cannot be recorded is still no failure, so the run is abandoned."""
        try:
            self._own_result = result.encode() if isinstance(result, str) else b"" if result is None else bytes(memoryview(result))  # type: ignore[arg-type]
        except (TypeError, ValueError) as error:
            raise Abandon(f"the action succeeded, but its {type(result).__name__} cannot be recorded; return bytes or valid text") from error
        if len(self._own_result) > _MAX_BODY:
            raise Abandon("the action succeeded, but its result is too large to record")

    def raised(self, error: Exception) -> None:
        """Take note of the action's declaration. Any other exception abandons the run, whatever its cause or context."""
        if isinstance(error, Abandon):
            raise error
        if not isinstance(error, (FinalFailure, NothingHappened)):
            raise Abandon(f"the action declared no failure, and may have taken effect: {error!r}") from error
        self._declared = error

    async def record(self) -> None:
        if self._own_result is None:
            kind = "failure" if isinstance(self._declared, FinalFailure) else "release"
            body = _cut(str(self._declared) or type(self._declared).__name__, _MAX_BODY)
        else:
            kind, body = "result", self._own_result
        try:
            value, self._recorded = await self._client.propose(self._slot(self._next), self._encode(kind, self._own_fence, body))
            self._advance(self._next, value)
        except VerdictError as error:
            raise self.not_recorded() from error

    def not_recorded(self) -> NotRecorded:
        return NotRecorded(self._own_fence, self._own_result)

    def outcome(self) -> Outcome | None:
        """Return or raise what the last record says. Return None if that is a claim."""
        last = self._last
        if last.kind == "failure":
            raise Failed(last.fence, last.text) from (self._declared if self._recorded else None)
        if last.kind == "release":
            if not self._recorded:  # that a later run did nothing says nothing of this run
                raise self.not_recorded()
            raise Released(last.fence, last.text) from self._declared
        return Outcome(last.body, last.fence, self._recorded) if last.kind == "result" else None

    def in_progress(self) -> InProgress:
        return InProgress(self._last.fence, self._last.text)

    async def follow(self) -> Outcome:
        """Return the outcome, for which an owner that was superseded must wait."""
        while not (outcome := self.outcome()):
            try:
                self._advance(self._next, await self._wait())
            except (Invalid, Mismatch) as error:  # which would say that nothing has run
                raise self.not_recorded() from error
        return outcome


def _cut(text: str, size: int) -> bytes:
    return text.encode(errors="replace")[:size].decode(errors="ignore").encode()
