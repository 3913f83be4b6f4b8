"""Shows the nodes that a client's runs are alive. The client and each of its deputies run one."""
import asyncio
import itertools
import math
from collections.abc import Callable
from time import monotonic
from typing import TYPE_CHECKING

from ._node import Request

if TYPE_CHECKING:
    from ._cluster import Cluster

BEAT_PATH = "/v1/heartbeats/"
_BEATS_PER_LEASE = 3
_MAX_OPEN = 8
_MAX_RANGES = 2000  # always fit into one beat
# Times are in seconds.
_LEAST_GAP, _LONGEST_GAP = 0.02, 0.25  # an unanswered beat is followed by another after a twelfth of the lease, within these bounds
_TIMEOUT = 3.0
_LEAD = 5.0  # so long before a beat is due, it connects


class Heartbeat:
    """Beats only while a number has been held for a third of its lease, so short runs cause none. It has the connections of `cluster` to itself."""

    def __init__(self, cluster: "Cluster", name: str, may_beat: Callable[[], bool] = lambda: True) -> None:
        self._cluster, self.name, self._may_beat = cluster, name, may_beat
        self.held: dict[int, tuple[float, float]] = {}  # for each number: since when, and its lease
        self._answered = -math.inf  # when the latest answered beat was sent
        self._open, self._due = 0, math.inf
        self._timer: asyncio.TimerHandle | None = None

    def hold(self, number: int, since: float, lease: float) -> None:
        self.held[number] = since, lease
        self._wake_by(since + lease / _BEATS_PER_LEASE - _LEAD)

    def _wake_by(self, due: float) -> None:
        if due < self._due:
            if self._timer:
                self._timer.cancel()
            self._due, self._timer = due, asyncio.get_running_loop().call_later(due - monotonic(), self._wake)

    def _wake(self) -> None:
        self._due, now = math.inf, monotonic()
        if not self.held or self._cluster.closed:
            return
        due = min(max(since, self._answered) + lease / _BEATS_PER_LEASE for since, lease in self.held.values())
        if due > now + _LEAD:
            return self._wake_by(due - _LEAD)
        self._cluster.tend()
        if due > now + _LEAST_GAP / 4:
            return self._wake_by(due)
        self._wake_by(now + min(max(min(lease for _, lease in self.held.values()) / 12, _LEAST_GAP), _LONGEST_GAP))
        if self._open < _MAX_OPEN and self._may_beat():
            self._send(now)

    def _send(self, now: float) -> None:
        def ended(beats: "asyncio.Future[list[object]]") -> None:
            self._open -= 1
            if not any(isinstance(each, BaseException) for each in beats.result()):
                self._answered = max(self._answered, now)

        rows = [[number for _, number in row] for _, row in itertools.groupby(enumerate(sorted(self.held)), lambda pair: pair[1] - pair[0])]
        ranges = [f"{row[0]}-{row[-1]}" for row in rows]
        bodies = [",".join(ranges[i : i + _MAX_RANGES]).encode() for i in range(0, len(ranges), _MAX_RANGES)]
        beats = [self._cluster.ask(Request("POST", BEAT_PATH + self.name, [("content-type", "text/plain")], body), now + _TIMEOUT) for body in bodies]
        self._open += 1
        asyncio.gather(*beats, return_exceptions=True).add_done_callback(ended)
