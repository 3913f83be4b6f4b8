"""The steps of `once`, but for the action. docs/once.md gives the layout that all packages share."""
import asyncio
import concurrent.futures
import hashlib
import os
import socket
import subprocess
import sys
import time
from typing import TYPE_CHECKING

from ._types import Abandon, Failed, InProgress, Invalid, Mismatch, NotRecorded, Outcome, OutcomeUnknown, Unavailable, Undecided, VerdictError

if TYPE_CHECKING:
    from ._client import AsyncClient

_CLAIM, _RESULT, _FAILURE = b"once/1 claim ", b"once/1 result\n", b"once/1 failure\n"
_MAX_NAME, _MAX_OWNER, _MAX_BODY = 480, 256, 65_000
_CUT_SHORT = (
    Abandon, asyncio.CancelledError, concurrent.futures.CancelledError, InterruptedError, KeyboardInterrupt, SystemExit,
    Unavailable, OutcomeUnknown, InProgress, NotRecorded,
    concurrent.futures.BrokenExecutor,  # a pool's worker has died
)


class Once:
    def __init__(self, client: "AsyncClient", name: str, request: bytes, action: object, take_over: int | None, timeout: float) -> None:
        if not isinstance(name, str) or not 1 <= len(name.encode(errors="replace")) <= _MAX_NAME:
            raise Invalid(f"the name must be text of 1 to {_MAX_NAME} bytes")
        if f"{name}" != name:  # to choose either could run the action again, since 0.1.0 took the first and other callers the second
            raise Invalid(f"the name prints as {f'{name}'!r} and equals {str.__str__(name)!r}; give the one that you mean as a plain str")
        if take_over is not None and (type(take_over) is not int or take_over < 1):  # True is an int too
            raise Invalid("take_over must be the fence of a run in progress, which is at least 1")
        self._client, self._name, self._can_run = client, name, callable(action)
        self._claim_line = _CLAIM + hashlib.sha256(request).hexdigest().encode() + b"\n"
        self._deadline = time.monotonic() + timeout
        self._number, self._value = take_over or 0, b""  # the last slot that was reached, and its decision
        self._own_fence = 0
        self._own_result: bytes | None = None
        self._own_error: Exception | None = None
        self._callers_error = sys.exc_info()[1]  # as in "except InProgress", it is the context of whatever the action raises

    def _slot(self, number: int) -> str:
        return f"{self._name}/once/{number}"

    def _left(self) -> float:
        return self._deadline - time.monotonic()

    def _check_claim(self, value: bytes) -> None:
        if not value.startswith(_CLAIM) or value.find(b"\n") != len(self._claim_line) - 1:
            raise Invalid(f"a slot of {self._name!r} holds no claim where one should be; check the name and any fence")
        if not value.startswith(self._claim_line):
            raise Mismatch(f"{self._name!r} was claimed for another request")

    async def claim(self) -> int:
        """Return the fence with which to run the action, or 0 if it is not this call's to run."""
        if self._number:
            try:
                self._check_claim(await self._client.read(self._slot(self._number - 1), timeout=self._left()))
            except Undecided:
                raise Invalid(f"{self._name!r} has no run {self._number} to take over") from None
        if not self._can_run:  # it can replay a result, but must not claim
            try:
                self._value = await self._client.read(self._slot(self._number), timeout=self._left())
            except Undecided:
                raise Invalid("the action must be a function, which is given the fence") from None
            return 0
        owner = f"{socket.gethostname()} pid {os.getpid()} at {time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())}"
        claim = self._claim_line + _cut(owner, _MAX_OWNER)
        self._value, won = await self._client.propose(self._slot(self._number), claim, timeout=self._left())
        self._own_fence = self._number + 1 if won else 0
        return self._own_fence

    def returned(self, result: object) -> None:
        """Take note of the action's result. One that cannot be recorded is still no failure, so the run is abandoned."""
        try:
            self._own_result = result.encode() if isinstance(result, str) else b"" if result is None else bytes(memoryview(result))  # type: ignore[arg-type]
        except (TypeError, ValueError) as error:
            raise Abandon(f"the action succeeded, but its {type(result).__name__} cannot be recorded; return bytes or valid text") from error
        if len(self._own_result) > _MAX_BODY:
            raise Abandon("the action succeeded, but its result is too large to record")

    def raised(self, error: Exception, cancelled: bool = False) -> None:
        """Take note of the action's failure, or abandon the run if the action was only cut short."""
        if isinstance(error, Abandon):
            raise error
        if cancelled or _leaves_doubt(error, {id(self._callers_error)}):
            raise Abandon(f"the action was cut short, and may have taken effect: {error!r}") from error
        self._own_error = error

    async def record(self) -> None:
        if self._own_result is None:
            value = _FAILURE + _cut(str(self._own_error) or type(self._own_error).__name__, _MAX_BODY)
        else:
            value = _RESULT + self._own_result
        try:
            self._value, _ = await self._client.propose(self._slot(self._own_fence), value)
        except VerdictError as error:
            raise self.not_recorded() from error
        self._number = self._own_fence

    def not_recorded(self) -> NotRecorded:
        return NotRecorded(self._own_fence, self._own_result)

    def outcome(self) -> Outcome | None:
        """Return the result, or raise the failure, in the last slot that was reached. Return None if that holds a claim."""
        ran = self._number == self._own_fence
        if self._number and self._value.startswith(_RESULT):
            return Outcome(self._value.removeprefix(_RESULT), self._number, ran)
        if self._number and self._value.startswith(_FAILURE):
            message = self._value.removeprefix(_FAILURE).decode(errors="replace")
            raise Failed(self._number, message) from (self._own_error if ran else None)
        try:
            self._check_claim(self._value)
        except VerdictError as error:
            if self._own_fence:  # Invalid or Mismatch would say that nothing has run
                raise self.not_recorded() from error
            raise
        return None

    def in_progress(self) -> InProgress:
        return InProgress(self._number + 1, self._value.removeprefix(self._claim_line).decode(errors="replace"))

    async def follow(self) -> Outcome:
        while not (outcome := self.outcome()):
            try:
                self._value = await self._client.wait(self._slot(self._number + 1), timeout=self._left())
            except VerdictError as error:
                if self._own_fence or isinstance(error, (Undecided, Unavailable)):  # Denied would say that nothing has run
                    raise self.in_progress() from error
                raise
            self._number += 1
        return outcome


def _leaves_doubt(error: BaseException, seen: set[int]) -> bool:
    """Say whether an error, or any behind it, shows only that the action was cut short."""
    if id(error) in seen:
        return False
    seen.add(id(error))
    # Libraries have classes of their own for timeouts, and gRPC has one class for every status.
    names = " ".join(kind.__name__ for kind in type(error).__mro__)
    if isinstance(error, _CUT_SHORT) or "Timeout" in names or "DeadlineExceeded" in names:
        return True
    if "RpcError" in names and any(code in str(error) for code in ("DEADLINE_EXCEEDED", "CANCELLED")):
        return True
    if isinstance(error, subprocess.CalledProcessError) and isinstance(error.returncode, int) and (error.returncode < 0 or 128 < error.returncode < 160):
        return True  # a signal ended a program; a shell says so with 128 and its number
    behind = [error.__cause__, None if error.__suppress_context__ else error.__context__, *error.args]
    if "ExceptionGroup" in names:
        behind += getattr(error, "exceptions", ())
    return any(_leaves_doubt(each, seen) for each in behind if isinstance(each, BaseException))


def _cut(text: str, size: int) -> bytes:
    return text.encode(errors="replace")[:size].decode(errors="ignore").encode()
