"""Keeps a burst of batches or listings from beginning all at once."""
import asyncio
from collections import OrderedDict
from collections.abc import Callable

_AT_A_TIME = 32
_LONGEST_TURN = 0.25  # seconds, after which one makes room without an answer, so that slow ones hold up no others for long


class Ramp:
    """A balancer may need a new connection to a node for each such request.

    A thousand handshakes would put it so far behind that it failed every call, the renewals of `once` included.
    """

    def __init__(self) -> None:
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
        while self._waiting and len(self._turns) < _AT_A_TIME:
            begin, _ = self._waiting.popitem(last=False)
            self._turns[begin] = asyncio.get_running_loop().call_later(_LONGEST_TURN, self.leave, begin)
            begin()
