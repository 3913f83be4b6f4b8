"""Elections. The nodes have the rules, and a holder only keeps time."""
import asyncio
import contextlib
import functools
import json
import math
import secrets
from collections.abc import AsyncIterator, Iterator
from time import monotonic
from typing import TYPE_CHECKING
from urllib.parse import urlencode

from ._client import DEFAULT_TIMEOUT, AsyncClient, _name
from ._cluster import LEADERS_PATH, NOT_VERDICT, Cluster, Deposed, holding
from ._node import named_request
from ._terms import lease_time
from ._threads import this_process
from ._types import Invalid, Leader, Unavailable, VerdictError

if TYPE_CHECKING:
    from ._blocking import Client

_POLL = 2
_UNKNOWN = Leader(0, True, "")  # which no election has
# These are shares of the lease, from when the last answered request was sent.
_LATEST_WIN, _HELD_FOR = 0.4, 0.8
_RECOVERY, _LEAST_GAP = 3.0, 0.2  # seconds


def _renewal_gap(lease: float) -> float:
    """The gap between renewals and the recovery after an outage share a fifth of the lease, so that a term outlasts an outage of three fifths."""
    return max(lease / 5 - _RECOVERY, lease / 20, _LEAST_GAP)


async def _ask(cluster: Cluster, method: str, name: str, deadline: float, **query: object) -> tuple[Leader, bool]:
    """Return how the election stands, and whether a campaign has won."""
    request = named_request(method, LEADERS_PATH, name, urlencode(query))
    request.wait = _POLL if "wait" in query else 0
    if method == "PUT":  # without a key HAProxy gives it a connection of its own
        request.headers.append(("idempotency-key", str(query["token"])))
    body = holding(await cluster.ask(request, deadline), b"application/json").body
    try:
        said = json.loads(body)
        return Leader(said["term"], said["held"], said["holder"]), "token" in said
    except (ValueError, LookupError, TypeError):
        raise Invalid(NOT_VERDICT) from None


class AsyncTerm:
    """A term that this client has won, and renews on its event loop. `async with` resigns it.

    Pass `number` to whatever the leader changes, and have that refuse a lower one than it has seen: a process can be paused between a check and a write.
    """

    def __init__(self, cluster: Cluster, name: str, number: int, token: str, lease: float, sent: float) -> None:
        self.number, self._cluster, self._name, self._token = number, cluster, name, token
        self._until, self._is_over, self._process = sent + _HELD_FOR * lease, False, this_process()
        self._keeping = asyncio.create_task(self._keep(lease, sent))
        cluster.terms.add(self._keeping, lambda: self.held)

    async def _keep(self, lease: float, sent: float) -> None:
        lane = self._cluster.for_beats
        with contextlib.suppress(VerdictError):
            while self.held:
                self._until = sent + _HELD_FOR * lease
                await asyncio.sleep(sent + _renewal_gap(lease) - lease_time())
                if self.held:
                    sent = lease_time()
                    await _ask(lane, "PUT", self._name, monotonic() + self._until - sent, token=self._token)

    @property
    def held(self) -> bool:
        """Whether the term lasts. It ends a fifth of the lease before a rival may take over. This reads the clock, so it is right after a pause or a suspension too.

        A fork holds none of its parent's terms, since it would never hear of their end.
        """
        if lease_time() >= self._until or self._keeping.done() or self._cluster.closed or self._process != this_process():
            self._is_over = True
        return not self._is_over

    async def wait(self, timeout: float | None = None) -> bool:
        """Wait until the term is over, and return whether it is."""
        if self.held:
            await asyncio.wait([self._keeping], timeout=timeout)
        return not self.held

    def _abandon(self) -> None:
        self._is_over = True
        self._keeping.cancel()

    async def resign(self, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        """End the term, and let a rival win at once. So stop the leader's work first. If this raises, rivals wait for the lease."""
        if self._process != this_process():  # the connections are the parent's too
            raise Unavailable("the term belongs to the process that won it, not to this fork")
        self._abandon()
        await _ask(self._cluster, "DELETE", self._name, monotonic() + timeout, token=self._token)

    async def __aenter__(self) -> "AsyncTerm":
        return self

    async def __aexit__(self, *_: object) -> None:
        with contextlib.suppress(VerdictError):
            await self.resign()


class AsyncElection:
    """Gives its terms to one holder after another. Any call may raise Invalid, Denied, Conflict, Retired or Unavailable."""

    def __init__(self, client: AsyncClient, name: str) -> None:
        self._client, self.name = client, _name(name)

    async def leader(self, *, timeout: float = DEFAULT_TIMEOUT) -> Leader:
        """Return the latest term."""
        return (await _ask(self._client._cluster, "GET", self.name, monotonic() + timeout))[0]

    async def _await_change(self, known: Leader, deadline: float = math.inf) -> Leader:
        found = known
        while found == known:
            found, _ = await _ask(self._client._cluster, "GET", self.name, deadline, wait=f"{_POLL}s", term=known.term, held=str(known.held).lower())
        return found

    async def observe(self) -> AsyncIterator[Leader]:
        """Yield how the election stands, at once and after each change. It may pass over a short term, and waits through outages. Raises Sealed."""
        known = _UNKNOWN
        while True:
            yield (known := await self._await_change(known))

    async def campaign(self, holder: str, *, lease: float = 10, timeout: float | None = None) -> AsyncTerm:
        """Wait to win a term, through outages too. Raises Unavailable at the timeout, or Sealed.

        `holder` is for observers, such as an address. `lease`, from 1 s to 7 days, is how long rivals wait if this client falls silent.
        """
        if not isinstance(holder, str) or type(lease) not in (int, float) or not 1 <= lease <= 7 * 24 * 3600:
            raise Invalid("give the holder as text, and the lease as a number of seconds, from 1 to those of 7 days")
        cluster, deadline = self._client._cluster, math.inf if timeout is None else monotonic() + timeout
        token = secrets.token_hex(16)  # kept until it is spent, since a late copy of any of its requests may win
        while True:
            sent = lease_time()
            try:
                cluster.for_beats.tend()
                bid = functools.partial(_ask, cluster, "POST", self.name, deadline, holder=holder, lease=f"{round(lease * 1000)}ms", token=token)
                known, won = await bid()
                if won and lease_time() < sent + _LATEST_WIN * lease:
                    return AsyncTerm(cluster, self.name, known.term, token, lease, sent)
                # The lease counts from when a request was sent. If it has run out, only a repeated campaign shows that no rival has won. Renewals go on meanwhile.
                while won:
                    term = AsyncTerm(cluster, self.name, known.term, token, lease, lease_time())
                    with contextlib.ExitStack() as unless_held:
                        unless_held.callback(term._abandon)
                        known, won = await bid()
                        if won and term.held:
                            unless_held.pop_all()
                            return term
                if known.held:
                    await self._await_change(known, deadline)
            except Deposed:  # it has won a term, which has ended before the answer came
                token = secrets.token_hex(16)
            except Unavailable as error:
                raise Unavailable(f"no term was won: {error}") from error


class Term:
    """An AsyncTerm that blocks. The client's thread renews it, so it is lost if the interpreter's lock is held for most of the lease."""

    def __init__(self, client: "Client", term: AsyncTerm) -> None:
        self._client, self._worker, self._term, self.number = client, client._worker, term, term.number  # a client that is dropped closes

    @property
    def held(self) -> bool:
        """Whether the term lasts. See AsyncTerm.held."""
        return not self._worker._closed and self._term.held  # its loop hears of a close only later

    def wait(self, timeout: float | None = None) -> bool:
        """Wait until the term is over, and return whether it is."""
        try:
            return self._worker.run(lambda _: self._term.wait(timeout))
        except Unavailable:  # the client is closed
            return True

    def resign(self, *, timeout: float = DEFAULT_TIMEOUT) -> None:
        """End the term, and let a rival win at once. See AsyncTerm.resign."""
        self._worker.run(lambda _: self._term.resign(timeout=timeout))

    def __enter__(self) -> "Term":
        return self

    def __exit__(self, *_: object) -> None:
        with contextlib.suppress(VerdictError):
            self.resign()


class Election:
    """An AsyncElection that blocks."""

    def __init__(self, client: "Client", name: str) -> None:
        self._client, self.name = client, _name(name)

    def leader(self, *, timeout: float = DEFAULT_TIMEOUT) -> Leader:
        """Return the latest term."""
        return self._client._worker.run(lambda client: client.election(self.name).leader(timeout=timeout))

    def observe(self) -> Iterator[Leader]:
        """Yield how the election stands, at once and after each change. See AsyncElection.observe."""
        known = _UNKNOWN
        while True:
            yield (known := self._client._worker.run(lambda client: client.election(self.name)._await_change(known)))

    def campaign(self, holder: str, *, lease: float = 10, timeout: float | None = None) -> Term:
        """Wait to win a term. See AsyncElection.campaign."""
        return Term(self._client, self._client._worker.run(lambda client: client.election(self.name).campaign(holder, lease=lease, timeout=timeout), AsyncTerm._abandon))
