"""Keeps a burst of requests from beginning all at once."""
import asyncio
from collections import OrderedDict
from collections.abc import Callable


class Ramp:
    """At first `room` may begin at a time, and `growth` more for each that has begun.

    After `longest_turn` seconds one makes room without an answer, so that slow ones hold up no others for long.
    """

    def __init__(self, room: float, growth: float, longest_turn: float) -> None:
        self._room, self._growth, self._longest_turn = room, growth, longest_turn
        self._waiting: OrderedDict[Callable[[], None], None] = OrderedDict()
        self._turns: dict[Callable[[], None], asyncio.TimerHandle] = {}

    def is_crowded(self) -> bool:
        return bool(self._waiting)

    def join(self, begin: Callable[[], None]) -> None:
        """Call `begin` when its turn comes."""
        self._waiting[begin] = None
        self._admit()

    def leave(self, begin: Callable[[], None]) -> None:
        self._waiting.pop(begin, None)
        if timer := self._turns.pop(begin, None):
            timer.cancel()
            self._admit()

    def _admit(self) -> None:
        while self._waiting and len(self._turns) + 1 <= self._room:
            self._room += self._growth
            begin, _ = self._waiting.popitem(last=False)
            self._turns[begin] = asyncio.get_running_loop().call_later(self._longest_turn, self.leave, begin)
            begin()
