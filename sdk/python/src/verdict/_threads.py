"""Threads of the operating system, also where gevent has turned Python's threads into greenlets.

asyncio allows one running loop on each real thread. As a greenlet, a client's loop would keep any other from running, and would
live on after a fork, reading the parent's connections.
"""
import atexit
import os
import sys
import threading
from collections.abc import Callable
from time import monotonic
from typing import Any

Process = tuple[int, int]

_EXIT_PATIENCE = 2.0  # seconds
_running: dict[object, tuple[Process, Callable[[], None]]] = {}  # for each thread under gevent: its process, and what ends it
_forks = 0  # that lie between this process and the one which loaded the package


def _count_fork() -> None:
    global _forks
    _forks += 1


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> Process:
    """A process may get the id of an ancestor that has ended. The id still counts, since a fork from C need not tell Python."""
    return os.getpid(), _forks


def _gevent() -> Any:
    """Return gevent if it has patched the standard library, and else None."""
    monkey = sys.modules.get("gevent.monkey")
    return sys.modules["gevent"] if monkey and monkey.is_anything_patched() else None


def unpatched(module: str, name: str) -> Any:
    """Return a function of the standard library as it is without gevent."""
    return gevent.monkey.get_original(module, name) if (gevent := _gevent()) else getattr(sys.modules[module], name)


def start_thread(name: str, work: Callable[[], None], stop: Callable[[], None] = lambda: None) -> None:
    """Start a thread that keeps no process alive."""
    if not (gevent := _gevent()):
        return threading.Thread(target=work, name=name, daemon=True).start()

    def run() -> None:
        try:
            work()
        finally:
            gevent.get_hub().destroy(destroy_loop=True)  # each thread gets one, with descriptors of its own
            del _running[run]

    _running[run] = this_process(), stop
    unpatched("_thread", "start_new_thread")(run, ())


@atexit.register
def _end_threads() -> None:
    """A thread that still switches greenlets while Python shuts down can crash the process."""
    deadline = monotonic() + _EXIT_PATIENCE
    for thread, (process, stop) in list(_running.items()):
        if process == this_process():
            stop()
            while thread in _running and monotonic() < deadline:
                unpatched("time", "sleep")(0.005)


class Latch:
    """Lets the thread or greenlet that made it wait, once, until another thread opens it."""

    def __init__(self) -> None:
        self._is_open = False
        self._watcher: Any = None
        if gevent := _gevent():
            self._watcher = gevent.get_hub().loop.async_()  # the one thing in gevent that any thread may touch
            self._waiter = gevent.hub.Waiter()
            self._watcher.start(self._waiter.switch, None)
        else:
            self._lock = threading.Lock()
            self._lock.acquire()

    def open(self) -> None:
        if self._is_open:
            return
        self._is_open = True
        if self._watcher is None:
            self._lock.release()
        else:
            self._watcher.send()

    def wait(self) -> None:
        if self._watcher is None:
            self._lock.acquire()
            return
        try:
            self._waiter.get()
        finally:
            self._is_open = True  # also after a gevent.Timeout
            self._watcher.close()
