"""Withdraws the claims of calls that have left before their action began, since only they can know that nothing ran."""
import asyncio
import math
from collections.abc import Callable, Iterator
from time import monotonic

from ._http2 import Response

_MAX_WITHDRAWALS = 10_000  # at once
# Times are in seconds.
_WITHDRAWAL_TIMEOUT = 30.0
_CLOSE_GRACE = 5.0
_CLOSE_POLL = 0.005  # a thread or a signal handler may close the client too, and can wait for no event of the loop


class Claims:
    """A client's claims on one event loop, from when they are sent until they lose, their action begins, or they are withdrawn."""

    def __init__(self) -> None:
        self.open: set[str] = set()  # the tokens of their calls
        self._withdrawing = 0
        self._closes_at = math.inf

    @property
    def is_closing(self) -> bool:
        return self._closes_at < math.inf

    def withdraw(self, token: str, send: Callable[[float], "asyncio.Future[Response | None]"]) -> None:
        """Send a withdrawal in the background. `send` is given its deadline."""

        def forget(answer: "asyncio.Future[Response | None]") -> None:
            answer.exception()  # nobody is left to tell
            self._withdrawing -= 1
            self.open.discard(token)

        if self._withdrawing >= _MAX_WITHDRAWALS:
            return self.open.discard(token)
        self._withdrawing += 1
        self.open.add(token)
        send(monotonic() + _WITHDRAWAL_TIMEOUT).add_done_callback(forget)

    def closing(self) -> Iterator[float]:
        """Let no more claims begin, and yield pauses while the open ones are given some time."""
        self._closes_at = min(self._closes_at, monotonic() + _CLOSE_GRACE)
        while self.open and monotonic() < self._closes_at:
            yield _CLOSE_POLL
