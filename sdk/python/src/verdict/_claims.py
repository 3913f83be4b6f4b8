"""Releases the claims of calls that have left before their action began, since only they can know that nothing ran.

A takeover is never released. The run before it may have taken effect, and a release would let a caller who has asked for
no takeover run the action again.
"""
import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator
from time import monotonic

from ._types import VerdictError

_MAX_RELEASES = 10_000  # at once
# Times are in seconds.
_RELEASE_TIMEOUT = 30.0
_CLOSE_GRACE = 5.0
_CLOSE_POLL = 0.005  # a thread or a signal handler may close the client too, and can wait for no event of the loop


class Claims:
    """A client's claims on one event loop, from when they are proposed until they lose, their action begins, or they are released."""

    def __init__(self) -> None:
        self.open: set[int] = set()  # the serial numbers of their calls
        self._releasing: set[asyncio.Task[None]] = set()
        self._closes_at = math.inf

    @property
    def is_closing(self) -> bool:
        return self._closes_at < math.inf

    def release(self, call: int, steps: Callable[[float], Awaitable[None]]) -> None:
        """Take the steps in the background. They are given their deadline."""

        async def release() -> None:
            try:
                await steps(monotonic() + _RELEASE_TIMEOUT)
            except VerdictError:  # nobody is left to tell
                pass

        def forget(task: "asyncio.Task[None]") -> None:
            self._releasing.discard(task)
            self.open.discard(call)

        if len(self._releasing) >= _MAX_RELEASES:
            return self.open.discard(call)
        self._releasing.add(task := asyncio.create_task(release()))
        task.add_done_callback(forget)

    def closing(self) -> Iterator[float]:
        """Let no more claims begin, and yield pauses while the open ones are given some time."""
        self._closes_at = min(self._closes_at, monotonic() + _CLOSE_GRACE)
        while self.open and monotonic() < self._closes_at:
            yield _CLOSE_POLL
