"""Lets a client record only as many ends of runs at once as are answered promptly."""
import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from time import monotonic

from ._types import OutcomeUnknown, Unavailable

_BYTES_PER_COST = 4 << 10  # a record's cost is counted as a rate limit counts it: 1, and 1 more for each of these
_LEAST_ROOM = 32  # twice the cost of the largest
_MAX_JUMPING = 256  # about the bytes of a renewal; larger ends would flood a slow link if they all went out of turn
_MAX_TRIES = 6  # so often an end gets its timeout while records are being refused for the rate limit
# Times are in seconds.
_QUICK = 1.0  # so soon a record must be answered to make room for more
_TURN = 6.0  # so long one keeps its place without an answer, so that a stopped group does not hold up the others
_OUTAGE = 10.0  # after so long without an answer all begin, or they would reach their timeouts one after another


class Ends:
    """An end competes with its run's renewals for one slot, so those must stop while it is proposed.

    While it waits here, they go on, and its timeout has not begun.
    """

    def __init__(self) -> None:
        self._waiting: deque[tuple[int, asyncio.Event]] = deque()
        self._lapses: dict[asyncio.Event, asyncio.TimerHandle] = {}  # of those that have a place
        self._open = self._room = 0  # in cost
        self._answered_at = 0.0  # or when the queue was last idle
        self._small: set[asyncio.Event] = set()  # the ends of up to _MAX_JUMPING
        self._is_draining = False
        self._grows_at: float | None = None  # set once a rate limit has been met
        self._limited_at = -math.inf

    def slow_down(self) -> None:
        """Take note that a record was refused for the rate limit.

        A node holds that refusal for a second or two, in which later ends would use up the rate again. So none begins until the open ones have left.
        """
        self._is_draining, self._room, self._grows_at = True, _LEAST_ROOM // 2, monotonic() + _TURN
        self._limited_at = monotonic()

    async def in_turn(self, size: int, renewal_gap: float, renewed_at: float, propose: Callable[[], Awaitable[None]]) -> None:
        """Call `propose` once an end of this size may be proposed. It counts as answered unless that raises.

        One that is about as small as its run's next renewal goes just before that, in its place.
        """
        if not self._open:
            self._room, self._answered_at, self._grows_at = _LEAST_ROOM, monotonic(), None
        cost, begin = 1 + size // _BYTES_PER_COST, asyncio.Event()
        if size <= _MAX_JUMPING:
            self._small.add(begin)
        self._waiting.append((cost, begin))
        self._admit()
        jump = None
        if renewal_gap and begin in self._small:
            jump = asyncio.get_running_loop().call_later(renewed_at + 0.9 * renewal_gap - monotonic(), self._begin, cost, begin)
        try:
            await begin.wait()
            began = monotonic()
            await self._persist(propose)
            self._note_answer(cost, monotonic() - began < min(_QUICK, renewal_gap or _QUICK))
        finally:
            if jump:
                jump.cancel()
            self._small.discard(begin)
            self._leave(cost, begin)

    async def _persist(self, propose: Callable[[], Awaitable[None]]) -> None:
        """Under a rate limit, a timeout is no sign of an outage."""
        for _ in range(_MAX_TRIES - 1):
            try:
                return await propose()
            except (Unavailable, OutcomeUnknown):
                if monotonic() >= self._limited_at + _TURN:
                    raise
        await propose()

    def _note_answer(self, cost: int, is_quick: bool) -> None:
        self._answered_at = monotonic()
        if not is_quick:
            self._room = max(self._room - (cost + 1) // 2, min(self._room, _LEAST_ROOM))
        elif self._waiting and self._grows_at is None:
            self._room += (cost + 1) // 2
        elif self._waiting and self._grows_at and self._answered_at >= self._grows_at:
            self._room, self._grows_at = 2 * self._room, self._answered_at + _TURN

    def _lapse(self, cost: int, begin: asyncio.Event) -> None:
        if begin in self._small and self._waiting and self._grows_at is None:  # it has not filled the link, so its group may be stopped
            self._room += 1
        self._leave(cost, begin)

    def _leave(self, cost: int, begin: asyncio.Event) -> None:
        if not begin.is_set():
            self._waiting.remove((cost, begin))
        elif lapse := self._lapses.pop(begin, None):
            lapse.cancel()
            self._open -= cost
            self._admit()

    def _admit(self) -> None:
        self._is_draining &= self._open > 0
        while self._waiting:
            fits = not self._is_draining and self._open + self._waiting[0][0] <= self._room
            if not fits and monotonic() < self._answered_at + _OUTAGE:
                return
            self._begin(*self._waiting[0])

    def _begin(self, cost: int, begin: asyncio.Event) -> None:
        if not begin.is_set():
            self._waiting.remove((cost, begin))
            self._open += cost
            self._lapses[begin] = asyncio.get_running_loop().call_later(_TURN, self._lapse, cost, begin)
            begin.set()
