"""Keeps each turn of an event loop short, however many calls are due."""
import asyncio
from collections import deque
from collections.abc import Callable

_STEPS_PER_TURN = 64


class Turns:
    """Runs steps in order, and only so many in one turn of the event loop.

    All tasks of a loop share its queue. If thousands of calls were tried again in each turn, a beat of the heartbeat, which
    takes several turns, would come after a lease had ended.
    """

    def __init__(self) -> None:
        self._waiting: deque[Callable[[], None]] = deque()
        self._taken = 0

    def run(self, step: Callable[[], None]) -> None:
        self._waiting.append(step)
        self._take()

    def _take(self) -> None:
        while self._waiting and self._taken < _STEPS_PER_TURN:
            if not self._taken:
                asyncio.get_running_loop().call_soon(self._next_turn)
            self._taken += 1
            self._waiting.popleft()()

    def _next_turn(self) -> None:
        self._taken = 0
        self._take()
