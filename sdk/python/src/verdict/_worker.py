"""The thread on which a blocking client's calls run."""
import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, Generic, TypeVar

from ._client import AsyncClient
from ._threads import Latch, start_thread, this_process
from ._types import Unavailable

T = TypeVar("T")


class _Job(Generic[T]):
    def __init__(self, call: Callable[[AsyncClient], Coroutine[Any, Any, T]]) -> None:
        self.call, self.ended = call, Latch()
        self.task: asyncio.Task[T] | None = None
        self.refusal = ""  # why it never became a task

    def begin(self, client: AsyncClient) -> None:
        if not self.refusal:
            self.task = asyncio.create_task(self.call(client))
            self.task.add_done_callback(lambda _: self.ended.open())

    def give_up(self, discard: Callable[[T], None]) -> None:
        if self.task:
            self.task.cancel()
            self.task.add_done_callback(lambda task: task.cancelled() or task.exception() or discard(task.result()))


class Worker:
    """Runs an event loop from the first call on. It takes no lock, since a signal handler may call while its own thread is in here."""

    def __init__(self, client: AsyncClient) -> None:
        self.client = client
        self._jobs: deque[_Job[Any]] = deque()  # those that the loop has yet to take
        self._vacancy = deque([True])  # whoever takes this starts the thread
        self._loop: asyncio.AbstractEventLoop | None = None
        self._closed, self._process = False, this_process()

    def run(self, call: Callable[[AsyncClient], Coroutine[Any, Any, T]], discard: Callable[[T], None] = lambda _: None) -> T:
        """`discard` is given a result that its caller will never get, on the event loop."""
        if self._closed:
            raise Unavailable("the client is closed")
        if self._process != this_process():  # an action has forked, and the thread stayed with the parent
            raise Unavailable("the call belongs to the process that began it, not to this fork")
        job = _Job(call)
        try:
            self._jobs.append(job)
            self._wake()
            job.ended.wait()
        except BaseException:  # such as KeyboardInterrupt
            job.refusal = "the call was interrupted"
            self._soon(lambda: job.give_up(discard))
            raise
        if not job.task:
            raise Unavailable(job.refusal)
        return job.task.result()

    def close(self) -> None:
        self._closed = True
        self._soon(self._take_jobs)

    def _wake(self) -> None:
        if not next(_emptying(self._vacancy), False):
            return self._soon(self._take_jobs)
        try:
            start_thread("verdict", self._serve, self.close)
        except RuntimeError as error:
            self._retire(f"the client cannot start its thread: {error}")

    def _soon(self, callback: Callable[[], object]) -> None:
        """A loop that has yet to start will look for jobs by itself, and one that is ending will refuse them."""
        if loop := self._loop:
            with contextlib.suppress(RuntimeError):  # the loop has ended
                loop.call_soon_threadsafe(callback)

    def _serve(self) -> None:
        why = "the client is closed"
        try:
            with contextlib.closing(asyncio.new_event_loop()) as loop:
                loop.run_until_complete(self._serve_until_closed())
        except OSError as error:
            why = f"the client cannot start its event loop: {error}"
        finally:
            self._retire(why)

    async def _serve_until_closed(self) -> None:
        self._closing = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._take_jobs()
        await self._closing.wait()
        await self.client.close()
        while calls := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(calls)

    def _take_jobs(self) -> None:
        if self._closed:
            return self._closing.set()
        for job in _emptying(self._jobs):
            job.begin(self.client)

    def _retire(self, why: str) -> None:
        """Refuse the jobs that are left. The vacancy comes first, so that a later job starts a new thread and none waits for ever."""
        self._loop = None
        self._vacancy.append(True)
        for job in _emptying(self._jobs):
            job.refusal = why
            job.ended.open()


def _emptying(queue: deque[T]) -> Iterator[T]:
    """Yield each item to just one of the threads that ask."""
    while queue:
        try:
            yield queue.popleft()
        except IndexError:
            return
