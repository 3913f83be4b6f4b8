"""Lets the ends of runs take turns. More at once would fill a slow link, on which the heartbeat must get through."""
import asyncio
import math
from collections import deque
from time import monotonic
from typing import TYPE_CHECKING

from ._http2 import Response
from ._node import Request
from ._types import Unavailable

if TYPE_CHECKING:
    from ._cluster import Cluster

_WINDOW = 128 << 10  # bytes in flight
_OVERHEAD = 512  # what an end weighs beyond its body
_TIMEOUT = 10  # seconds
_MAX_TRIES = 6  # so often an end gets its timeout while the nodes shed ends


class Ends:
    def __init__(self, cluster: "Cluster") -> None:
        self._cluster = cluster
        self._waiting: deque[tuple[int, asyncio.Event]] = deque()
        self._open = 0  # in weight
        self._moved_at = 0.0  # when an end was last answered, or none was open

    async def send(self, end: Request) -> Response | None:
        if not self._open:
            self._moved_at = monotonic()
        weight, turn = _OVERHEAD + len(end.body), asyncio.Event()
        self._waiting.append((weight, turn))
        try:
            self._admit()
            await turn.wait()
            return await self._persist(end)
        finally:
            if turn.is_set():
                self._open -= weight
            else:
                self._waiting.remove((weight, turn))
            self._admit()

    async def _persist(self, end: Request) -> Response | None:
        """Count the timeout second by second, so that work which holds the interpreter's lock uses up only one."""
        answer = self._cluster.ask(end, math.inf)
        try:
            for _ in range(_MAX_TRIES):
                for _ in range(_TIMEOUT):
                    if (await asyncio.wait([answer], timeout=1))[0]:
                        self._moved_at = monotonic()
                        return answer.result()
                if monotonic() >= self._cluster.shed_at + _TIMEOUT:
                    break
        finally:
            answer.cancel()
        raise Unavailable(self._cluster.trouble())

    def _admit(self) -> None:
        """In an outage all go ahead, or they would reach their timeouts one after another."""
        is_outage = monotonic() >= max(self._moved_at, self._cluster.shed_at) + _TIMEOUT
        while self._waiting and (is_outage or self._open + self._waiting[0][0] <= _WINDOW):
            weight, turn = self._waiting.popleft()
            self._open += weight
            turn.set()
