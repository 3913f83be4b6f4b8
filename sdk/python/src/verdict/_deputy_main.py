"""The process that _deputy.py starts. It proposes for a run only while its parent is running, and yet too busy or too far behind to do so itself."""
import asyncio
import json
import math
import os
import socket
from base64 import b64decode
from pathlib import Path
from time import monotonic

from ._client import DEFAULT_TIMEOUT, AsyncClient
from ._deputy import BEAT, Orders
from ._once import RENEWALS_PER_LEASE, claim_of, encode, slot_of, timestamp
from ._settings import Settings
from ._types import Retired, Sealed, VerdictError

_GRACE = 1 / 6  # of the lease, by which the parent's own renewal may be late


class _Client(AsyncClient):
    def __init__(self, settings: Settings) -> None:
        self._begin(settings)


class _Parent:
    def __init__(self, stat: str) -> None:
        self._stat, self._pid = Path(stat), os.getppid()
        self.on_time = -math.inf  # when its event loop last was

    def _state(self) -> bytes:
        try:
            return self._stat.read_bytes().rpartition(b") ")[2][:1] if os.getppid() == self._pid else b"X"
        except OSError:
            return b"X"

    def needs_help(self, lease: float, is_behind: bool) -> bool:
        """One that a signal or a debugger has stopped gets none, since it is to be taken over."""
        is_late = monotonic() > self.on_time + min(2 * BEAT, lease / RENEWALS_PER_LEASE)
        return (is_late or is_behind) and self._state() in (b"R", b"S", b"D")

    async def exit_with_it(self) -> None:
        """A fork from C may keep the socket open."""
        while self._state() not in (b"X", b"Z"):
            await asyncio.sleep(1)
        os._exit(0)


class _Run:
    """Like the parent, it moves past the run's own claims and no further. So the two only ever compete for a slot."""

    def __init__(self, client: AsyncClient, parent: _Parent, orders: Orders) -> None:
        self._client, self._parent, self.orders = client, parent, orders
        self._number, self._due = 0, -math.inf
        self.task = asyncio.create_task(self._keep())

    async def _keep(self) -> None:
        lease = self.orders.lease
        while True:
            early = max(self._due, self.orders.sent + lease / RENEWALS_PER_LEASE + lease * _GRACE) - monotonic()
            is_behind = self.orders.number < self._number  # the parent needs a round trip to pass each renewal from here
            if early > 0 or not self._parent.needs_help(lease, is_behind):
                await asyncio.sleep(early if early > 0 else min(BEAT, lease * _GRACE))
                continue
            try:
                if not await self._step(self.orders):
                    return
            except (Sealed, Retired):
                return
            except VerdictError:
                self._due = monotonic() + min(1, lease * _GRACE)

    async def _step(self, run: Orders) -> bool:
        """Try one slot, and say whether the run is still open."""
        if run.offer and not self._number:  # only the parent proposes it, so that it knows whether it may have won
            if await self._client.wait(slot_of(run.name, run.number - 1), timeout=DEFAULT_TIMEOUT) != b64decode(run.offer):
                return False
            self._number = run.number
            return True
        self._number, sent = max(self._number, run.number), monotonic()
        record = b64decode(run.end) or claim_of(run.digest, run.fence, run.owner, run.lease, timestamp())
        value, won = await self._client.propose(slot_of(run.name, self._number), record, key=run.key)
        self._number += 1
        if won:
            self._due = sent + run.lease / RENEWALS_PER_LEASE
        return value.startswith(encode("claim", run.digest, run.fence, b""))


async def _serve(parent: _Parent) -> None:
    lines, _writer = await asyncio.open_connection(sock=socket.socket(fileno=0), limit=1 << 40)
    client = _Client(Settings.imported(json.loads(await lines.readline())))
    runs: dict[int, _Run] = {}
    async for line in lines:
        parent.on_time, changes = json.loads(line)
        for run, fields in changes:
            orders = Orders(*fields) if fields else None
            if run in runs and (not orders or orders.fence != runs[run].orders.fence):
                runs.pop(run).task.cancel()
            if orders and run in runs:
                runs[run].orders = orders
            elif orders:
                runs[run] = _Run(client, parent, orders)
    os._exit(0)


def main(stat: str) -> None:
    async def both(parent: _Parent) -> None:
        await asyncio.gather(_serve(parent), parent.exit_with_it())

    asyncio.run(both(_Parent(stat)))
