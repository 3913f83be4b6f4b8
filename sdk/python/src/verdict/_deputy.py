"""A client's side of its deputy: a child process that keeps its claims while other work holds the interpreter's lock, or the event loop.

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
import sysconfig
import weakref
from time import monotonic
from typing import NamedTuple

from ._settings import Settings
from ._threads import this_process, unpatched

# Times are in seconds.
BEAT = 0.1  # so often a loop that is on time says so. A deputy would only add to the load of a slow link or cluster
_RESTART_PAUSE = 5.0  # each child is started at most twice in this time
_PROGRAM = """# keeps the claims of its parent's Verdict client
import sys; sys.path[:] = sys.argv[3:]
import os; os.setsid(); os.closerange(3, 1 + max(map(int, os.listdir("/proc/self/fd" if sys.argv[2] else "/dev/fd"))))
life, elder, null = os.dup(1), os.dup(2), os.open(os.devnull, os.O_WRONLY); os.dup2(null, 1); os.dup2(null, 2)
from verdict._deputy_main import main; main(elder, *sys.argv[1:3])"""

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
    """Only the thread of the client's event loop may use it, until that loop is closed.

    It has two children, since a parent that needs one is too busy to replace it. The younger does nothing until the elder has died.
    """

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._runs: dict[int, Orders] = {}
        self._children = _Child(), _Child()
        self._on_time = -math.inf
        self._is_beating = False
        self.close = weakref.finalize(self, _end, self._children)  # which is also called if the client is dropped
        self.close.atexit = False  # a handler at exit may still make calls

    def tell(self, run: int, orders: Orders) -> None:
        self._runs[run] = orders
        self._note(run)
        if not self._is_beating:
            self._beat_later()

    def forget(self, run: int) -> None:
        if self._runs.pop(run, None):
            self._note(run)

    def _note(self, run: int) -> None:
        for child in self._children:
            child.changed.add(run)
            self._send(child)

    def _beat_later(self) -> None:
        self._is_beating = bool(self._runs)
        if not self._is_beating:
            return
        due = monotonic() + BEAT

        def beat() -> None:
            if_dropped.detach()
            if monotonic() < due + BEAT / 2:
                self._on_time = due
            self._beat_later()
            for child in self._children:
                self._send(child)

        # A loop that is closed drops its timers. Its runs can never end, but to a child it would only look busy.
        if_dropped = weakref.finalize(beat, self.close)
        if_dropped.atexit = False
        asyncio.get_running_loop().call_later(BEAT, beat)

    def _send(self, child: "_Child") -> None:
        if not child.socket and self._runs and self.close.alive:
            child.start(next((each.life for each in self._children if each.life), None), warns=child is self._children[0])
            if child.socket:
                child.unsent, child.changed = bytearray(_line(self._settings.export())), set(self._runs)
        if not child.socket:
            return child.changed.clear()
        if not child.unsent:
            child.unsent += _line([self._on_time, [(run, self._runs.get(run)) for run in child.changed]])
            child.changed.clear()
        try:
            with contextlib.suppress(BlockingIOError):
                del child.unsent[: child.socket.send(child.unsent, getattr(socket, "MSG_NOSIGNAL", 0))]
        except OSError:
            child.end()
            return self._send(child)  # by the next beat an action may hold the lock
        if child.unsent or child.changed:
            child.writing_on = asyncio.get_running_loop()
            child.writing_on.add_writer(child.socket.fileno(), self._send, child)
        else:
            child.stop_writing()


class _Child:
    """The place of one child process."""

    def __init__(self) -> None:
        self.life: socket.socket | None = None  # reads as ended once the process has
        self.socket: socket.socket | None = None
        self.changed: set[int] = set()  # the runs of which it has yet to be told
        self.unsent = bytearray()
        self.writing_on: asyncio.AbstractEventLoop | None = None  # set while that waits for room in the socket
        self._pid, self._parent = 0, this_process()
        self._started_before = self._started = -math.inf

    def start(self, elder: "socket.socket | None", *, warns: bool) -> None:
        if monotonic() < self._started_before + _RESTART_PAUSE:
            return
        self._started_before, self._started = self._started, monotonic()
        path = [each for each in sys.path if isinstance(each, str) and os.path.isabs(each)] + [os.path.dirname(os.path.dirname(__file__))]
        try:
            with contextlib.ExitStack() as always, contextlib.ExitStack() as on_failure:
                python, ends = _interpreter(), []
                files: list[tuple[object, ...]] = []
                for number in 0, 1:
                    ours, theirs = socket.socketpair()
                    _sockets.update([on_failure.enter_context(ours), always.enter_context(theirs)])
                    ours.setblocking(False)
                    ends.append(ours)
                    files.append((os.POSIX_SPAWN_DUP2, theirs.fileno(), number))
                files.append((os.POSIX_SPAWN_DUP2, elder.fileno(), 2) if elder else (os.POSIX_SPAWN_OPEN, 2, os.devnull, os.O_RDWR, 0))
                stat = f"/proc/{os.readlink('/proc/self')}/stat" if sys.platform == "linux" else ""
                # It takes no signals, since its parent may go on after a Ctrl-C, or after a SIGTERM to each process of a service.
                spawn, command = unpatched("os", "posix_spawn"), [python, "-S", "-B", "-c", _PROGRAM, str(os.getpid()), stat, *path]
                self._pid = spawn(python, command, os.environ, file_actions=files, setsigmask=signal.valid_signals())
                on_failure.pop_all()
        except Exception as error:  # an audit hook may raise anything
            if warns and self._started_before == -math.inf:
                logging.getLogger("verdict").warning("Verdict's client renews claims only from its own thread, since it cannot start a process: %s", error)
            return
        self.socket, self.life = ends

    def stop_writing(self) -> None:
        if self.socket and self.writing_on:
            self.writing_on.remove_writer(self.socket.fileno())
        self.writing_on = None

    def end(self) -> None:
        if self.socket and self.life and self._parent == this_process():
            self.stop_writing()
            self.socket.close()
            self.life.close()
            self.socket, self.life, wait = None, None, unpatched("os", "waitpid")
            with contextlib.suppress(OSError):  # the program may have collected it, and its id may then be another's
                if not wait(self._pid, os.WNOHANG)[0]:
                    os.kill(self._pid, signal.SIGKILL)
                    wait(self._pid, 0)


def _end(children: tuple[_Child, ...]) -> None:
    for child in children:
        child.end()


def _interpreter() -> str:
    """Where Python is embedded, as in uWSGI, sys.executable is some other program, but the installation has its own."""
    if os.name != "posix" or hasattr(sys, "frozen"):
        raise OSError("that takes a POSIX system, and a Python that is not bundled")
    if os.path.basename(sys.executable or "").lower().startswith(("python", "pypy")):
        return sys.executable
    return os.path.join(sys.base_exec_prefix, "bin", f"python{sysconfig.get_python_version()}")


def _line(message: object) -> bytes:
    return json.dumps(message).encode() + b"\n"
