"""Keeps a burst of requests from beginning all at once."""
import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable
from time import monotonic


class Ramp:
    """In each `turn`, in seconds, the open requests may grow by `room`, and that by `growth` for each that has begun.

    One that ends gives its place to the next. Only the rise is limited, so a distant client gets as many as it needs.
    """

    def __init__(self, room: float, growth: float, turn: float) -> None:
        self._room, self._growth, self._turn = room, growth, turn
        self._waiting: OrderedDict[Callable[[], None], None] = OrderedDict()
        self._open: set[Callable[[], None]] = set()
        self._open_before = 0  # when this turn began
        self._turn_ends = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def is_crowded(self) -> bool:
        return bool(self._waiting)

    def join(self, begin: Callable[[], None]) -> None:
        """Call `begin` when its turn comes."""
        self._waiting[begin] = None
        self._admit()

    def leave(self, begin: Callable[[], None]) -> None:
        self._waiting.pop(begin, None)
        self._open.discard(begin)
        self._admit()

    def _admit(self) -> None:
        if self._waiting and monotonic() >= self._turn_ends:
            self._open_before, self._turn_ends = len(self._open), monotonic() + self._turn
        while self._waiting and len(self._open) + 1 <= self._open_before + self._room:
            self._room += self._growth
            begin, _ = self._waiting.popitem(last=False)
            self._open.add(begin)
            begin()
        if self._waiting and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(self._turn_ends - monotonic(), self._wake)
        elif self._timer and not self._waiting:
            self._timer.cancel()
            self._timer = None

    def _wake(self) -> None:
        self._timer = None
        self._admit()
