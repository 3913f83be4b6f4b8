"""The blocking client's side of its deputy: a child process that keeps its claims while other threads hold the interpreter's lock.

The client does all that it would do alone, so a deputy that cannot start, or dies, costs only that cover. _deputy_main.py is the other side.
"""
import asyncio
import contextlib
import json
import logging
import math
import os
import signal
import socket
import sys
import weakref
from time import monotonic
from typing import NamedTuple

from ._settings import Settings
from ._threads import unpatched

# Times are in seconds.
BEAT = 0.1  # so often a loop that is on time says so. A deputy would only add to the load of a slow link or cluster
_RESTART_PAUSE = 5.0  # at most two children start in this time
_PROGRAM = """# keeps the claims of its parent's Verdict client
import sys; sys.path[:] = sys.argv[2:]
import os; os.closerange(3, 1 + max(map(int, os.listdir("/proc/self/fd"))))
from verdict._deputy_main import main; main(sys.argv[1])"""

_sockets: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()


def _close_inherited() -> None:
    """A deputy ends when its socket does, so no fork may keep that open."""
    for each in list(_sockets):
        each.close()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_close_inherited)


class Orders(NamedTuple):
    """All that a deputy needs to know of one run."""

    name: str
    number: int  # of the slot after the run's latest claim
    sent: float  # when that claim was, on the monotonic clock
    lease: float
    digest: str
    fence: int
    owner: str
    offer: str = ""  # that claim in base64, if it is not known to have won
    end: str = ""  # the run's last record in base64, once the action has ended
    key: str = ""  # of that record


class Deputy:
    """Only the thread of the client's event loop may use it."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._runs: dict[int, Orders] = {}
        self._changed: set[int] = set()  # the runs of which the child has yet to be told
        self._unsent = bytearray()
        self._socket: socket.socket | None = None
        self._pid = 0
        self._started_before = self._started = self._on_time = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def tell(self, run: int, orders: Orders) -> None:
        self._runs[run] = orders
        self._changed.add(run)
        self._send()
        if not self._timer:
            self._beat_later()

    def forget(self, run: int) -> None:
        if self._runs.pop(run, None):
            self._changed.add(run)
            self._send()

    def _beat_later(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(BEAT, self._beat, monotonic() + BEAT) if self._runs else None

    def _beat(self, due: float) -> None:
        if monotonic() < due + BEAT / 2:
            self._on_time = due
        self._beat_later()
        self._send()

    def _send(self) -> None:
        if not self._socket and self._runs and monotonic() >= self._started_before + _RESTART_PAUSE:
            self._start()
        if not self._socket:
            return self._changed.clear()
        if not self._unsent:
            self._unsent += _line([self._on_time, [(run, self._runs.get(run)) for run in self._changed]])
            self._changed.clear()
        try:
            with contextlib.suppress(BlockingIOError):
                del self._unsent[: self._socket.send(self._unsent, socket.MSG_NOSIGNAL)]
        except OSError:
            self._end_child()
            return self._send()  # by the next beat an action may hold the lock
        if self._unsent or self._changed:
            asyncio.get_running_loop().add_writer(self._socket.fileno(), self._send)
        else:
            asyncio.get_running_loop().remove_writer(self._socket.fileno())

    def _start(self) -> None:
        self._started_before, self._started = self._started, monotonic()
        # Where Python is embedded or bundled, sys.executable is some other program.
        if sys.platform != "linux" or hasattr(sys, "frozen") or not os.path.basename(sys.executable or "").startswith(("python", "pypy")):
            return
        path = [each for each in sys.path if isinstance(each, str) and os.path.isabs(each)] + [os.path.dirname(os.path.dirname(__file__))]
        try:
            ours, theirs = socket.socketpair()
            with theirs, contextlib.ExitStack() as on_failure:
                _sockets.add(on_failure.enter_context(ours))
                ours.setblocking(False)
                files = [(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0), *((os.POSIX_SPAWN_OPEN, each, os.devnull, os.O_WRONLY, 0) for each in (1, 2))]
                command = [sys.executable, "-S", "-B", "-c", _PROGRAM, f"/proc/{os.readlink('/proc/self')}/stat", *path]
                # It takes no signals, since its parent may go on after a Ctrl-C, or after a SIGTERM to each process of a service.
                spawn = unpatched("os", "posix_spawn")
                self._pid = spawn(sys.executable, command, os.environ, file_actions=files, setsid=True, setsigmask=signal.valid_signals())
                on_failure.pop_all()
        except Exception as error:  # an audit hook may raise anything
            if self._started_before == -math.inf:
                logging.getLogger("verdict").warning("Verdict's client renews claims only from its own thread, since it cannot start a process: %s", error)
            return
        self._socket, self._unsent, self._changed = ours, bytearray(_line(self._settings.export())), set(self._runs)

    def _end_child(self) -> None:
        if self._socket:
            asyncio.get_running_loop().remove_writer(self._socket.fileno())
            self._socket.close()
            self._socket, wait = None, unpatched("os", "waitpid")
            with contextlib.suppress(OSError):  # the program may have collected it, and its id may then be another's
                if not wait(self._pid, os.WNOHANG)[0]:
                    os.kill(self._pid, signal.SIGKILL)
                    wait(self._pid, 0)

    def close(self) -> None:
        self._started_before = math.inf
        self._end_child()


def _line(message: object) -> bytes:
    return json.dumps(message).encode() + b"\n"
