"""The process that _deputy.py starts. It proposes for a run only while its parent is running, and yet too busy or too far behind to do so itself."""
import asyncio
import json
import math
import os
import select
import socket
import subprocess
from base64 import b64decode
from collections.abc import Awaitable
from pathlib import Path
from time import monotonic

from ._client import AsyncClient
from ._deputy import BEAT, RENEWALS_PER_LEASE, Orders
from ._once import claim_of, encode, slot_of, timestamp
from ._settings import Settings
from ._types import Retired, Sealed, VerdictError

_GRACE = 1 / 6  # of the lease, by which the parent's own renewal may be late
_LEAD = 5.0  # so many seconds before it may have to renew, it connects


class _Client(AsyncClient):
    def __init__(self, settings: Settings) -> None:
        self._begin(settings)


class _Parent:
    def __init__(self, pid: int, stat: str) -> None:
        self._stat, self._pid = stat, pid
        self._listed, self._listed_at = b"", -math.inf

    def _state(self) -> bytes:
        """Return the letter for it that `ps` shows, or nothing if that cannot be learnt. Without a file in /proc, ask `ps` itself."""
        try:
            if os.getppid() != self._pid:
                return b"X"
            if self._stat:
                return Path(self._stat).read_bytes().rpartition(b") ")[2][:1]
            if monotonic() >= self._listed_at + BEAT:
                listing = subprocess.run(["ps", "-o", "state=", "-p", str(self._pid)], input=b"", capture_output=True, env={"PATH": os.defpath}, timeout=5)
                self._listed, self._listed_at = listing.stdout.strip()[:1], monotonic()
            return self._listed
        except (OSError, subprocess.TimeoutExpired):
            return b""

    def needs_help(self, on_time: float, lease: float, is_behind: bool) -> bool:
        """One that a signal or a debugger has stopped gets none, since it is to be taken over."""
        is_late = monotonic() > on_time + min(2 * BEAT, lease / RENEWALS_PER_LEASE)
        return (is_late or is_behind) and self._state() not in (b"", b"T", b"t", b"X", b"Z")

    async def exit_with_it(self) -> None:
        """A fork from C may keep the socket open."""
        while os.getppid() == self._pid and (not self._stat or self._state() not in (b"", b"X", b"Z")):
            await asyncio.sleep(1)
        os._exit(0)


class _Run:
    """Like the parent, it moves past the run's own claims and no further. So the two only ever compete for a slot."""

    def __init__(self, account: "_Account", parent: _Parent, orders: Orders, in_office: Awaitable[object]) -> None:
        self._account, self._client, self._parent, self.orders = account, account.client, parent, orders
        self._number, self._due = 0, -math.inf
        self.task = asyncio.create_task(self._keep(in_office))

    async def _keep(self, in_office: Awaitable[object]) -> None:
        await asyncio.shield(in_office)
        lease = self.orders.lease
        while True:
            early = max(self._due, self.orders.sent + lease / RENEWALS_PER_LEASE + lease * _GRACE) - monotonic()
            if early > _LEAD:
                await asyncio.sleep(early - _LEAD)
                continue
            self._client._cluster.carrying(b"").tend()
            is_behind = self.orders.number < self._number  # the parent needs a round trip to pass each renewal from here
            if early > 0 or not self._parent.needs_help(self._account.on_time, lease, is_behind):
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
        if run.offer and not self._number:  # a read could be held up by a rate limit, and could not tell a twin's claim from this one
            if not (await self._client.propose(slot_of(run.name, run.number - 1), b64decode(run.offer), key=run.key)).won:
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


class _Account:
    """The runs of one of the parent's clients, on one event loop."""

    def __init__(self, settings: str, client: AsyncClient) -> None:
        self.settings, self.client = settings, client
        self.on_time = -math.inf  # when that loop last was
        self._runs: dict[int, _Run] = {}

    def take(self, run: int, orders: Orders | None, parent: _Parent, in_office: Awaitable[object]) -> None:
        runs = self._runs
        if run in runs and (not orders or orders.fence != runs[run].orders.fence):
            runs.pop(run).task.cancel()
        if orders and run in runs:
            runs[run].orders = orders
        elif orders:
            runs[run] = _Run(self, parent, orders, in_office)

    def close(self) -> None:
        while self._runs:
            self._runs.popitem()[1].task.cancel()


async def _serve(parent: _Parent, elder: int) -> None:
    lines, writer = await asyncio.open_connection(sock=socket.socket(fileno=0), limit=1 << 40)
    in_office = asyncio.create_task(asyncio.to_thread(select.select, [elder], [], []))
    accounts: dict[int, _Account] = {}
    clients: dict[str, AsyncClient] = {}  # accounts with the same settings share their connections
    closing: set[asyncio.Task[None]] = set()
    settings = ""  # those of the latest account, which the parent does not repeat
    greeting = b"."  # the parent makes no claim before it has this
    async for line in lines:
        for kind, number, body in json.loads(line):
            if kind == "open":
                settings = json.dumps(body) if body else settings
                if settings not in clients:
                    clients[settings] = _Client(Settings.imported(body))
                accounts[number] = _Account(settings, clients[settings])
            elif kind == "runs":
                accounts[number].on_time, changes = body
                for run, fields in changes:
                    accounts[number].take(run, Orders(*fields) if fields else None, parent, in_office)
            else:
                accounts.pop(number).close()
                for unused in clients.keys() - {settings, *(each.settings for each in accounts.values())}:
                    closing.add(task := asyncio.create_task(clients.pop(unused).close()))
                    task.add_done_callback(closing.discard)
        writer.write(greeting)
        greeting = b""
    os._exit(0)


def main(elder: int, pid: str, stat: str) -> None:
    """The descriptor `elder` can be read once the parent has no older child."""

    async def both(parent: _Parent) -> None:
        try:
            await asyncio.gather(_serve(parent, elder), parent.exit_with_it())
        finally:  # an orderly exit would wait for the thread that waits for the elder
            os._exit(1)

    asyncio.run(both(_Parent(int(pid), stat)))
