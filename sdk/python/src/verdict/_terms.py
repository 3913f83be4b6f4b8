"""Times leases. The event loop's clock and its timers stand still while the machine is suspended, but the nodes go on counting."""
import asyncio
import sys
import time
from collections.abc import Callable

_WAKE_CHECK = 0.1  # seconds: how soon after a suspension the waiters of a lapsed term are told


def lease_time() -> float:
    """Return the time by a clock that counts suspension."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()


class Terms:
    """The tasks that renew a client's terms. One timer serves them all."""

    def __init__(self) -> None:
        self._keepers: dict[asyncio.Task[None], Callable[[], bool]] = {}
        self._is_watching = False

    def add(self, keeper: "asyncio.Task[None]", is_held: Callable[[], bool]) -> None:
        self._keepers[keeper] = is_held
        keeper.add_done_callback(self._keepers.pop)
        if not self._is_watching:
            self._watch()

    def _watch(self) -> None:
        self._is_watching = bool(self._keepers)
        if self._is_watching:
            asyncio.get_running_loop().call_later(_WAKE_CHECK, self._watch)
        for keeper, is_held in self._keepers.items():
            if not is_held():
                keeper.cancel()

    def cancel(self) -> list["asyncio.Task[None]"]:
        return [keeper for keeper in self._keepers if keeper.cancel()]
