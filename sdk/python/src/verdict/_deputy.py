"""A client's side of its deputies: child processes that beat its heartbeat while other work holds the interpreter's lock, or the event loop.

The client beats too, so a deputy that dies costs only that cover. Without one it makes no claim that has a lease.
_deputy_main.py is the other side.
"""
import asyncio
import contextlib
import json
import math
import os
import signal
import socket
import sys
import sysconfig
import weakref
from collections import deque
from collections.abc import Iterator
from time import monotonic

from ._heartbeat import Heartbeat
from ._settings import Settings
from ._threads import Process, this_process, unpatched

# Times are in seconds.
_CHECK = 0.1  # so often a client with runs looks for a child that has died
_RESTART_PAUSE = 5.0  # each child is started at most twice in this time
_RESEND = 0.005  # so soon a full socket is tried again
_LOOK = 0.01  # so often a claim that waits for a child looks whether one has started
_PATIENCE = 2.0  # with a thread that is sending, since a signal handler on it may be waiting for this one
_BUFFER = 1 << 20  # bytes, for the orders that come while a child starts
_PROGRAM = """# keeps the claims of its parent's Verdict client
import sys; sys.path[:] = sys.argv[3:]
import os; os.setsid(); os.closerange(3, 1 + max(map(int, os.listdir("/proc/self/fd" if sys.argv[2] else "/dev/fd"))))
from verdict._deputy_main import main; main(*sys.argv[1:3])"""

_sockets: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()
_offices: dict[Process, "_Office"] = {}


def _close_inherited() -> None:
    """A deputy ends when its socket does, so no fork may keep that open."""
    for each in list(_sockets):
        each.close()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_close_inherited)


class Deputy:
    """What one client, on one event loop, has of its process's children. Only that loop's thread may use it, but any may close it."""

    def __init__(self, settings: Settings, heartbeat: Heartbeat) -> None:
        self._office = _offices.get(this_process()) or _offices.setdefault(this_process(), _Office())
        self.heartbeat, self._account = heartbeat, _Account(settings, heartbeat)
        self._is_checking = self._will_resend = False
        self.close = weakref.finalize(self, self._office.close, self._account)  # which is also called if the client is dropped
        self.close.atexit = False  # a handler at exit may still make calls

    def has_working_child(self) -> bool:
        return self._office.has_working_child()

    async def await_child(self, deadline: float) -> bool:
        """Wait until a child has shown that it works, or none can be started. Return False if the deadline comes first."""
        self._account.is_used = True
        self._account.waiting += 1
        try:
            self._post()  # which starts the children, and finds one that has died
            while not (self._office.has_working_child() or self.absence() or self._account.is_closed):
                if monotonic() >= deadline:
                    return False
                await asyncio.sleep(_LOOK)
                if monotonic() >= self._office.posted_at + _LOOK:
                    self._post()
            return True
        finally:
            self._account.waiting -= 1

    def hold(self, run: int, lease: float) -> None:
        if run not in self._account.runs:
            self.heartbeat.hold(run, monotonic(), lease)
            self._post(run)

    def absence(self) -> str:
        """Say why no child has been told of the runs, or nothing if one has."""
        return self._office.absence()

    def let_go(self, run: int) -> None:
        if self._account.runs.pop(run, None):
            self._post(run)

    def _post(self, *runs: int) -> None:
        if self._account.is_closed:
            return
        self._office.post(self._account, runs)
        if not self._will_resend and self._office.owes(self._account):
            self._will_resend = True
            asyncio.get_running_loop().call_later(_RESEND, self._resend)  # no loop may watch a socket that another thread can close
        if not self._is_checking and (self._account.runs or self._office.has_backlog()):
            self._check_later()

    def _resend(self) -> None:
        self._will_resend = False
        self._post()

    def _check_later(self) -> None:
        def check() -> None:
            if_dropped.detach()
            self._is_checking = False
            if monotonic() >= self._office.posted_at + _CHECK / 2 or self._office.has_backlog():  # a few checks serve the whole process
                self._post()
            elif self._account.runs and not self._account.is_closed:
                self._check_later()

        # A loop that is closed drops its timers. Its runs can never end, but to a child it would only look busy.
        if_dropped = weakref.finalize(check, self.close)
        if_dropped.atexit, self._is_checking = False, True
        asyncio.get_running_loop().call_later(_CHECK, check)


class _Account:
    """What the children are to know of one Deputy. It must not keep that from being dropped."""

    def __init__(self, settings: Settings, heartbeat: Heartbeat) -> None:
        self.settings, self.name, self.runs = settings, heartbeat.name, heartbeat.held
        self.waiting = 0  # claims that wait for a child
        self.is_used = self.is_closed = False


class _Office:
    """The children that all clients of a process share, from the first claim until the last of those clients is closed.

    There are two, since a parent that needs one is too busy to replace it.
    """

    def __init__(self) -> None:
        self._process, self._children = this_process(), (_Child(), _Child())
        self._accounts: set[_Account] = set()
        self._posted: deque[tuple[_Account, tuple[int, ...]]] = deque()
        self._lock, self._is_sending = unpatched("_thread", "RLock")(), False
        self.posted_at = -math.inf

    def owes(self, account: _Account) -> bool:
        """Say whether some news of the account's runs waits for room in a socket."""
        return any(child.unsent and (child.changed.get(account) or child.sending.get(account)) for child in self._children)

    def absence(self) -> str:
        return "" if any(child.socket for child in self._children) else self._children[0].trouble

    def has_working_child(self) -> bool:
        return any(child.works for child in self._children)

    def has_backlog(self) -> bool:
        return any(child.unsent for child in self._children)

    def close(self, account: _Account) -> None:
        account.is_closed = True
        if account.is_used:
            self.post(account, ())

    def post(self, account: _Account, runs: tuple[int, ...]) -> None:
        """Tell the children before the caller goes on. A finalizer or signal handler that has interrupted the sender leaves it to that one."""
        if self._process != this_process():
            return
        self._posted.append((account, runs))
        self.posted_at, patience = monotonic(), _PATIENCE
        while self._take_turn(patience) and self._posted:
            patience = 0

    def _take_turn(self, patience: float) -> bool:
        try:
            if not self._lock.acquire(timeout=patience) or self._is_sending:
                return False
            try:
                self._is_sending = True
                if self._posted:
                    self._send_posted()
            finally:
                self._is_sending = False
            return True
        finally:
            try:
                self._lock.release()
            except RuntimeError:  # it is another thread's
                pass

    def _send_posted(self) -> None:
        has_closed = False
        while self._posted:
            account, runs = self._posted.popleft()
            if account.is_closed:
                has_closed = True
                self._accounts.discard(account)
            else:
                self._accounts.add(account)
            for child in self._children:
                child.changed.setdefault(account, set()).update(runs)
        for child in self._children:
            self._send(child)
        # Without a run there may be no further check, and a child that has not heard of the close would beat for ever.
        if has_closed and (not self._accounts or (self.has_backlog() and not self._has_runs())):
            for child in self._children:
                child.end()
            self._children = _Child(), _Child()

    def _has_runs(self) -> bool:
        return any(account.runs for account in self._accounts)

    def _send(self, child: "_Child") -> None:
        if not child.socket and any(account.runs or account.waiting for account in self._accounts):
            child.start()
            if child.socket:
                child.changed = {account: set(account.runs) for account in self._accounts}
        try:
            child.send()
        except OSError:
            child.end()
            self._send(child)  # by the next check an action may hold the lock


class _Child:
    """The place of one child process."""

    def __init__(self) -> None:
        self.socket: socket.socket | None = None
        self.changed: dict[_Account, set[int]] = {}  # the accounts of which it has yet to be told, and which of their runs
        self.sending: dict[_Account, set[int]] = {}  # the same for those in `unsent`
        self.unsent = bytearray()
        self._known: set[_Account] = set()
        self._settings: object = None  # the last that it was sent
        self._pid = 0
        self.works = False  # its process has said that it has taken its first orders
        self.trouble = ""  # why it has no process, once it has tried to start one
        self._started_before = self._started = -math.inf

    def start(self) -> None:
        if monotonic() < self._started_before + _RESTART_PAUSE:
            return
        self._started_before, self._started = self._started, monotonic()
        path = [each for each in sys.path if isinstance(each, str) and os.path.isabs(each)] + [os.path.dirname(os.path.dirname(__file__))]
        try:
            with contextlib.ExitStack() as always, contextlib.ExitStack() as on_failure:
                python = _interpreter()
                # A socket of gevent's would belong to this thread, which may end first.
                ours, theirs = (unpatched("socket", "socket")(fileno=each.detach()) for each in unpatched("_socket", "socketpair")())
                _sockets.update([on_failure.enter_context(ours), always.enter_context(theirs)])
                ours.setblocking(False)
                with contextlib.suppress(OSError):
                    ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER)
                files = [(os.POSIX_SPAWN_DUP2, theirs.fileno(), 0), *((os.POSIX_SPAWN_OPEN, number, os.devnull, os.O_RDWR, 0) for number in (1, 2))]
                stat = f"/proc/{os.readlink('/proc/self')}/stat" if sys.platform == "linux" else ""
                # It takes no signals, since its parent may go on after a Ctrl-C, or after a SIGTERM to each process of a service.
                spawn, command = unpatched("os", "posix_spawn"), [python, "-S", "-B", "-c", _PROGRAM, str(os.getpid()), stat, *path]
                self._pid = spawn(python, command, os.environ, file_actions=files, setsigmask=signal.valid_signals())
                on_failure.pop_all()
        except Exception as error:  # an audit hook may raise anything
            self.trouble = str(error) or type(error).__name__
            return
        self.socket, self.trouble = ours, "it has died again and again"

    def send(self) -> None:
        """Send as much as the socket has room for."""
        if not self.socket:
            return self.changed.clear()
        with contextlib.suppress(BlockingIOError):
            while self.unsent or self.changed:
                if not self.unsent:
                    news = [each for account, runs in self.changed.items() for each in self._news(account, runs)]
                    self.unsent += json.dumps(news).encode() + b"\n" if news else b""
                    self.sending, self.changed = self.changed, {}
                del self.unsent[: self.socket.send(self.unsent, getattr(socket, "MSG_NOSIGNAL", 0))]
            while self.socket.recv(1):
                self.works = True
            raise ConnectionError("the child has ended")

    def _news(self, account: _Account, runs: set[int]) -> Iterator[tuple[object, ...]]:
        if account.is_closed:
            if account in self._known:
                self._known.remove(account)
                yield "close", account.name, None
            return
        if account not in self._known:
            settings = account.settings.export()
            yield "open", account.name, None if settings == self._settings else settings
            self._known.add(account)
            self._settings = settings
        for run in runs:
            yield ("hold", account.name, [run, *held]) if (held := account.runs.get(run)) else ("let go", account.name, run)

    def end(self) -> None:
        if self.socket:
            self.unsent, self._known, self._settings, self.works = bytearray(), set(), None, False
            self.socket.close()
            self.socket, wait = None, unpatched("os", "waitpid")
            with contextlib.suppress(OSError):  # the program may have collected it, and its id may then be another's
                if not wait(self._pid, os.WNOHANG)[0]:
                    os.kill(self._pid, signal.SIGKILL)
                    wait(self._pid, 0)


def _interpreter() -> str:
    """Where Python is embedded, as in uWSGI, sys.executable is some other program, but the installation has its own."""
    if os.name != "posix" or hasattr(sys, "frozen"):
        raise OSError("that takes a POSIX system, and a Python that is not bundled")
    if os.path.basename(sys.executable or "").lower().startswith(("python", "pypy")):
        return sys.executable
    return os.path.join(sys.base_exec_prefix, "bin", f"python{sysconfig.get_python_version()}")
