"""The process that _deputy.py starts. It beats for its parent's clients, but only while that process runs."""
import asyncio
import json
import math
import os
import socket
import subprocess
from pathlib import Path
from time import monotonic

from ._cluster import Cluster
from ._heartbeat import Heartbeat
from ._settings import Settings

_LISTING_LASTS = 0.1  # seconds
_GONE = b"", b"X", b"Z"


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
            if monotonic() >= self._listed_at + _LISTING_LASTS:
                listing = subprocess.run(["ps", "-o", "state=", "-p", str(self._pid)], input=b"", capture_output=True, env={"PATH": os.defpath}, timeout=5)
                self._listed, self._listed_at = listing.stdout.strip()[:1], monotonic()
            return self._listed
        except (OSError, subprocess.TimeoutExpired):
            return b""

    def runs(self) -> bool:
        """One that a signal or a debugger has stopped is to be taken over."""
        return self._state() not in (b"T", b"t", *_GONE)

    async def exit_with_it(self) -> None:
        """A fork from C may keep the socket open."""
        while os.getppid() == self._pid and (not self._stat or self._state() not in _GONE):
            await asyncio.sleep(1)
        os._exit(0)


async def _serve(parent: _Parent) -> None:
    lines, writer = await asyncio.open_connection(sock=socket.socket(fileno=0), limit=1 << 40)
    heartbeats: dict[str, tuple[Heartbeat, str]] = {}  # by name, each with its settings
    clusters: dict[str, Cluster] = {}  # by settings
    settings = ""  # those of the latest heartbeat, which the parent does not repeat
    greeting = b"."  # the parent makes no claim before it has this
    async for line in lines:
        for kind, name, body in json.loads(line):
            if kind == "open":
                settings = json.dumps(body) if body else settings
                if settings not in clusters:
                    clusters[settings] = Cluster(Settings.imported(body))
                heartbeats[name] = Heartbeat(clusters[settings], name, parent.runs), settings
            elif kind == "hold":
                heartbeats[name][0].hold(*body)
            elif kind == "let go":
                heartbeats[name][0].held.pop(body, None)
            else:
                heartbeats.pop(name)[0].held.clear()
                for unused in clusters.keys() - {settings, *(each for _, each in heartbeats.values())}:
                    await clusters.pop(unused).close()
        writer.write(greeting)
        greeting = b""
    os._exit(0)


def main(pid: str, stat: str) -> None:
    async def both(parent: _Parent) -> None:
        await asyncio.gather(_serve(parent), parent.exit_with_it())

    asyncio.run(both(_Parent(int(pid), stat)))
