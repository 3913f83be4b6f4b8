"""Keeps a burst of requests from beginning all at once."""
import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable
from time import monotonic


class Ramp:
    """In each `turn`, in seconds, the open requests may grow by `room`, and that by `growth` for each that has begun.

    One that ends gives its place to the next. Only the rise is limited, so a distant client gets as many as it needs.
    While `plenty` are open it is as after `slow_down`, which still lets some pass those that are stuck.
    """

    def __init__(self, room: float, growth: float, turn: float, plenty: float = math.inf) -> None:
        self._room, self._growth, self._turn, self._plenty = room, growth, turn, plenty
        self._waiting: OrderedDict[Callable[[], None], None] = OrderedDict()
        self._refused: OrderedDict[Callable[[], None], None] = OrderedDict()  # these wait too
        self._refused_went_last = False
        self._open: set[Callable[[], None]] = set()
        self._recent: set[Callable[[], None]] = set()  # those of them that began in this turn
        self._open_before = 0  # when this turn began
        self._slow_until = -math.inf
        self._turn_ends = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def is_crowded(self) -> bool:
        return bool(self._waiting or self._refused)

    def join(self, begin: Callable[[], None], was_refused: bool = False) -> None:
        """Call `begin` when its turn comes.

        Requests that were refused before alternate with the others, so that neither kind can keep the other out.
        """
        (self._refused if was_refused else self._waiting)[begin] = None
        self._admit()

    def slow_down(self, until: float) -> None:
        """Until then only a request that ends within its own turn gives its place to the next.

        Under a rate limit more places would only bring more refusals, whose retries would keep the queue full and the places growing.
        """
        self._slow_until = until

    def leave(self, begin: Callable[[], None]) -> None:
        self._waiting.pop(begin, None)
        self._refused.pop(begin, None)
        self._open.discard(begin)
        self._recent.discard(begin)
        self._admit()

    def _room_taken(self) -> int:
        is_slow = monotonic() < self._slow_until or len(self._open) >= self._plenty
        return len(self._recent) if is_slow else len(self._open) - self._open_before

    def _admit(self) -> None:
        if self.is_crowded() and monotonic() >= self._turn_ends:
            self._open_before, self._turn_ends = len(self._open), monotonic() + self._turn
            self._recent.clear()
        while self.is_crowded() and self._room_taken() + 1 <= self._room:
            self._room += self._growth
            self._refused_went_last = not self._waiting or (bool(self._refused) and not self._refused_went_last)
            begin, _ = (self._refused if self._refused_went_last else self._waiting).popitem(last=False)
            self._open.add(begin)
            self._recent.add(begin)
            begin()
        if self.is_crowded() and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(self._turn_ends - monotonic(), self._wake)
        elif self._timer and not self.is_crowded():
            self._timer.cancel()
            self._timer = None

    def _wake(self) -> None:
        self._timer = None
        self._admit()
