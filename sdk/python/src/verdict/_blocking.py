"""The blocking client: an AsyncClient on a thread of its own."""
import asyncio
import contextlib
import functools
import inspect
import os
import threading
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, TypeVar

from ._client import DEFAULT_TIMEOUT, AsyncClient, to_bytes
from ._once import Once
from ._types import Abandon, Decision, Invalid, Listed, Outcome, Page, Proposal, Unavailable, VerdictError

T = TypeVar("T")


class Client:
    """A client of one cluster, which any number of threads may share. It also works after a fork.

    Its arguments and methods are those of AsyncClient.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        ca: str | Path | None = None,
        credential: str | Path | None = None,
        cluster: str | None = None,
    ) -> None:
        self._make_worker = functools.partial(_Worker, endpoints, ca, credential, cluster)
        self._workers = {os.getpid(): self._make_worker()}  # a forked process inherits the sockets, but not the thread

    @property
    def _worker(self) -> "_Worker":
        return self._workers.get(os.getpid()) or self._workers.setdefault(os.getpid(), self._make_worker())

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the calls in progress and close the connections."""
        self._worker.close()

    def propose(self, slot: str, value: bytes | str, *, key: str | None = None, timeout: float = DEFAULT_TIMEOUT) -> Decision:
        """Offer a value, and return the slot's one decision. Raises OutcomeUnknown or Unavailable."""
        return self._worker.run(lambda client: client.propose(slot, value, key=key, timeout=timeout))

    def read(self, slot: str, *, timeout: float = DEFAULT_TIMEOUT) -> bytes:
        """Return the decided value. Raises Undecided or Unavailable."""
        return self._worker.run(lambda client: client.read(slot, timeout=timeout))

    def wait(self, slot: str, *, timeout: float | None = None) -> bytes:
        """Return the decided value as soon as there is one. At the timeout, raises Undecided or Unavailable."""
        return self._worker.run(lambda client: client.wait(slot, timeout=timeout))

    def propose_many(
        self, proposals: Iterable[Proposal | tuple[str, bytes | str]], *, timeout: float = DEFAULT_TIMEOUT
    ) -> list[Decision | VerdictError]:
        """Propose in bulk, which is no transaction. Each gets what `propose` would return or raise, in order."""
        listed = list(proposals)  # a generator must run on the caller's thread
        return self._worker.run(lambda client: client.propose_many(listed, timeout=timeout))

    def read_many(self, slots: Iterable[str], *, timeout: float = DEFAULT_TIMEOUT) -> list[bytes | VerdictError]:
        """Read in bulk. Each slot gets what `read` would return or raise, in order."""
        listed = list(slots)
        return self._worker.run(lambda client: client.read_many(listed, timeout=timeout))

    def list_decisions(self, prefix: str, *, since: datetime | None = None, timeout: float = DEFAULT_TIMEOUT) -> Iterator[Listed]:
        """Yield the decisions under a prefix, in no useful order. See AsyncClient.list_decisions."""
        cursor = None
        while cursor != "":
            decisions, cursor = self.list_page(prefix, since=since, cursor=cursor or "", timeout=timeout)
            yield from decisions

    def list_page(self, prefix: str, *, since: datetime | None = None, cursor: str = "", timeout: float = DEFAULT_TIMEOUT) -> Page:
        """Return one page of `list_decisions`, for a caller that keeps the cursor itself. Raises Unavailable."""
        return self._worker.run(lambda client: client.list_page(prefix, since=since, cursor=cursor, timeout=timeout))

    def once(
        self,
        name: str,
        request: bytes | str,
        action: Callable[[int], bytes | str | None],
        *,
        # Off by default, for the reason given in AsyncClient.once (journal/doing-something-once.md).
        take_over: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Outcome:
        """Run `action(fence)` on this thread if nobody has claimed the name. See AsyncClient.once."""
        if inspect.iscoroutinefunction(action):
            raise Invalid("this client cannot await an action; use AsyncClient")
        worker = self._worker
        once = Once(worker.client, name, to_bytes(request), action, take_over, timeout)
        if fence := worker.run(lambda _: once.claim()):
            try:
                result: object = action(fence)
            except Exception as error:
                once.raised(error)
            else:
                if inspect.isawaitable(result):
                    raise Abandon("the action returned something to await, which this client cannot do; use AsyncClient")
                once.returned(result)
            try:
                worker.run(lambda _: once.record())
            except Unavailable as closed:  # which would say that nothing has run
                raise once.not_recorded() from closed
        try:
            return once.outcome() or worker.run(lambda _: once.follow())
        except Unavailable as closed:
            raise once.in_progress() from closed


class _Worker:
    """An AsyncClient and the thread of its event loop, which starts at the first call."""

    def __init__(self, endpoints: str | Sequence[str] | None, ca: str | Path | None, credential: str | Path | None, cluster: str | None) -> None:
        self.client = AsyncClient(endpoints, ca=ca, credential=credential, cluster=cluster)
        self._submitting = threading.RLock()  # a signal handler may call while its own thread holds this
        self._loop: asyncio.AbstractEventLoop | None = None
        self._closed = False
        self._closing = asyncio.Event()

    def run(self, call: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> T:
        with self._submitting:
            if self._closed:
                raise Unavailable("the client is closed")
            if not self._loop:
                self._start()
            assert self._loop
            result = asyncio.run_coroutine_threadsafe(call(self.client), self._loop)
        try:
            return result.result()
        finally:
            result.cancel()  # after a KeyboardInterrupt

    def close(self) -> None:
        """Take no lock and wait for nothing, since a signal handler may have interrupted `run`."""
        self._closed = True
        if self._loop:
            with contextlib.suppress(RuntimeError):  # the loop has ended
                self._loop.call_soon_threadsafe(self._closing.set)

    def _start(self) -> None:
        try:
            loop = asyncio.new_event_loop()
            threading.Thread(target=self._serve, args=[loop], name="verdict", daemon=True).start()
        except (OSError, RuntimeError) as error:
            raise Unavailable(f"the client cannot start its thread: {error}") from error
        self._loop = loop  # only now, or later calls would wait for a loop that nobody runs
        if self._closed:
            self.close()

    def _serve(self, loop: asyncio.AbstractEventLoop) -> None:
        loop.run_until_complete(self._closing.wait())
        with self._submitting:
            pass  # each call that found the client open is now in the loop, and no other will come
        loop.run_until_complete(self._drain())
        loop.close()

    async def _drain(self) -> None:
        await self.client.close()
        while calls := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(calls)
