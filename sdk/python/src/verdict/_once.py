"""The steps of `once`, but for the action. docs/once.md gives the layout that all packages share."""
import hashlib
import os
import socket
import time
from typing import TYPE_CHECKING

from ._types import Abandon, Failed, InProgress, Invalid, Mismatch, NotRecorded, Outcome, Unavailable, Undecided, VerdictError

if TYPE_CHECKING:
    from ._client import AsyncClient

_CLAIM, _RESULT, _FAILURE = b"once/1 claim ", b"once/1 result\n", b"once/1 failure\n"
_MAX_NAME, _MAX_OWNER, _MAX_BODY = 480, 256, 65_000


class Once:
    def __init__(self, client: "AsyncClient", name: str, request: bytes, take_over: int | None, timeout: float) -> None:
        if not 1 <= len(name.encode(errors="replace")) <= _MAX_NAME:
            raise Invalid(f"the name must have 1 to {_MAX_NAME} bytes")
        if take_over is not None and take_over < 1:
            raise Invalid("take_over must be the fence of a run in progress, which is at least 1")
        self._client, self._name = client, name
        self._claim_line = _CLAIM + hashlib.sha256(request).hexdigest().encode() + b"\n"
        self._deadline = time.monotonic() + timeout
        self._number, self._value = take_over or 0, b""  # the last slot that was reached, and its decision
        self._own_fence = 0
        self._own_error: Exception | None = None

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
        owner = f"{socket.gethostname()} pid {os.getpid()} at {time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())}"
        claim = self._claim_line + _cut(owner, _MAX_OWNER)
        self._value, won = await self._client.propose(self._slot(self._number), claim, timeout=self._left())
        self._own_fence = self._number + 1 if won else 0
        return self._own_fence

    async def record(self, end: bytes | Exception) -> None:
        if isinstance(end, Abandon):
            raise end
        if isinstance(end, Exception):
            self._own_error, value = end, _FAILURE + _cut(str(end) or type(end).__name__, _MAX_BODY)
        elif len(end) > _MAX_BODY:
            value = _FAILURE + b"the action succeeded, but its result is too large to record"
        else:
            value = _RESULT + end
        try:
            self._value, _ = await self._client.propose(self._slot(self._own_fence), value)
        except VerdictError as error:
            raise NotRecorded(self._own_fence, None if isinstance(end, Exception) else end) from error
        self._number = self._own_fence

    async def follow(self) -> Outcome:
        while True:
            ran = self._number == self._own_fence
            if self._number and self._value.startswith(_RESULT):
                return Outcome(self._value.removeprefix(_RESULT), self._number, ran)
            if self._number and self._value.startswith(_FAILURE):
                message = self._value.removeprefix(_FAILURE).decode(errors="replace")
                raise Failed(self._number, message) from (self._own_error if ran else None)
            self._check_claim(self._value)
            self._number += 1
            try:
                self._value = await self._client.wait(self._slot(self._number), timeout=self._left())
            except (Undecided, Unavailable) as error:
                raise InProgress(self._number, self._value.removeprefix(self._claim_line).decode(errors="replace")) from error


def _cut(text: str, size: int) -> bytes:
    return text.encode(errors="replace")[:size].decode(errors="ignore").encode()
