"""An AsyncClient may outlive its event loops, as with one `asyncio.run` for each task. What it still owes the nodes then goes to a thread."""
import asyncio
import contextlib
from collections import deque
from collections.abc import Iterable

from ._claims import Debt
from ._cluster import Cluster
from ._settings import Settings
from ._threads import start_thread

_LOOK = 0.05  # seconds


class Heir:
    """Has a thread only while there are debts. It takes no lock, since a finalizer may call it at any moment."""

    def __init__(self, settings: Settings) -> None:
        self._settings, self._debts = settings, deque[Debt]()
        self._vacancy = deque([True])  # whoever takes this starts the thread
        self._is_closed = False
        self.owed = 0  # in weight

    @property
    def is_busy(self) -> bool:
        return bool(self._debts) or not self._vacancy

    def take(self, debts: Iterable[Debt]) -> None:
        self._debts.extend(debts)
        try:
            if self._debts and not self._is_closed and self._vacancy.pop():
                start_thread("verdict-debts", self._serve, self.close)
        except IndexError:  # the thread is there
            pass
        except RuntimeError:  # none can start, so the next debt tries again
            self._vacancy.append(True)

    def close(self) -> None:
        self._is_closed = True

    def _serve(self) -> None:
        try:
            with contextlib.closing(asyncio.new_event_loop()) as loop:
                loop.run_until_complete(self._pay())
        finally:
            self._vacancy.append(True)
        self.take(())

    async def _pay(self) -> None:
        cluster = Cluster(self._settings)
        while (self._debts or cluster.claims.open) and not self._is_closed:
            while self._debts:
                debt = self._debts.popleft()
                cluster.claims.owe(debt.token, debt.request)
            await asyncio.sleep(_LOOK)
            self.owed = cluster.claims.owed
        await cluster.close()
