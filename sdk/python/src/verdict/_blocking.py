"""The blocking client: an AsyncClient on a thread of its own."""
import asyncio
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, TypeVar

from ._client import DEFAULT_TIMEOUT, AsyncClient, to_bytes
from ._once import Once
from ._types import Decision, Listed, Outcome, Page, Proposal, Unavailable, VerdictError

T = TypeVar("T")


class Client:
    """A client of one cluster, which any number of threads may share. It also works after a fork.

    Its arguments and methods are those of AsyncClient.
    """

    def __init__(
        self, endpoints: str | Sequence[str] | None = None, *, ca: str | Path | None = None, credential: str | Path | None = None
    ) -> None:
        self._make_worker = functools.partial(_Worker, endpoints, ca, credential)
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
        action: Callable[[int], bytes | str],
        *,
        take_over: int | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Outcome:
        """Run `action(fence)` on this thread if nobody has claimed the name. See AsyncClient.once."""
        worker = self._worker
        once = Once(worker.client, name, to_bytes(request), take_over, timeout)
        if fence := worker.run(lambda _: once.claim()):
            try:
                end: bytes | Exception = to_bytes(action(fence))
            except Exception as error:
                end = error
            worker.run(lambda _: once.record(end))
        return worker.run(lambda _: once.follow())


class _Worker:
    """An AsyncClient and the thread of its event loop, which starts at the first call."""

    def __init__(self, endpoints: str | Sequence[str] | None, ca: str | Path | None, credential: str | Path | None) -> None:
        self.client = AsyncClient(endpoints, ca=ca, credential=credential)
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._closed = False

    def run(self, call: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> T:
        with self._lock:
            if self._closed:
                raise Unavailable("the client is closed")
            if not self._loop:
                self._loop = asyncio.new_event_loop()
                threading.Thread(target=self._serve, args=[self._loop], name="verdict", daemon=True).start()
            result = asyncio.run_coroutine_threadsafe(call(self.client), self._loop)
        try:
            return result.result()
        finally:
            result.cancel()  # after a KeyboardInterrupt

    def close(self) -> None:
        with self._lock:
            if self._loop and not self._closed:
                self._loop.call_soon_threadsafe(self._loop.stop)
            self._closed = True

    def _serve(self, loop: asyncio.AbstractEventLoop) -> None:
        loop.run_forever()
        loop.run_until_complete(self._drain())
        loop.close()

    async def _drain(self) -> None:
        await self.client.close()
        while calls := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(calls)
