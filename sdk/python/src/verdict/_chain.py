"""Chains: gapless, numbered entries. The nodes do all the work."""
import json
import math
from collections.abc import AsyncIterator, Callable, Iterator
from time import monotonic
from typing import TYPE_CHECKING, Any, TypeVar

from ._client import DEFAULT_TIMEOUT, AsyncClient, _key, _name, _proposal_error, _request, _value, _value_in
from ._cluster import NOT_VERDICT, holding
from ._node import Request
from ._types import BeyondHead, Entry, Invalid, NotHead, Undecided, VerdictError

if TYPE_CHECKING:
    from ._blocking import Client

_FOLLOW_POLL = 2.0
T = TypeVar("T")


def _entry(answer: Any) -> Entry:
    return Entry(answer["number"], _value_in(answer))


class AsyncChain:
    """A sequence of values with gapless numbers from 1. Any call may raise Invalid, Denied, Conflict, Retired or Unavailable."""

    def __init__(self, client: AsyncClient, name: str) -> None:
        self._client, self.name = client, _name(name)

    def _request(self, method: str, query: str) -> Request:
        request = _request(method, self.name)
        request.path = request.path.replace("/v1/slots/", "/v1/chains/", 1) + query
        return request

    async def _ask(self, request: Request, timeout: float, decode: Callable[[Any], T]) -> T:
        response = await self._client._cluster.ask(request, monotonic() + request.wait + timeout)
        if response is None:
            raise Undecided(f"the chain {self.name!r} is empty")
        try:
            return decode(json.loads(holding(response, b"application/json").body))
        except (ValueError, LookupError, TypeError):
            raise Invalid(NOT_VERDICT) from None

    async def append(self, value: bytes | str, *, key: str | None = None, after: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Add a value, and return its number. The same key and value get that number again. By default each call draws its own key.

        With `after`, it raises NotHead unless that is the head's number, or 0 for an empty chain. Also raises Sealed or OutcomeUnknown.
        """
        key = _key(key)
        request = self._request("POST", "" if after is None else f"?after={after:d}")
        request.headers.append(("idempotency-key", key))
        request.body = _value(value)
        try:
            return await self._ask(request, timeout, lambda answer: int(answer["number"]))
        except VerdictError as error:
            is_final = isinstance(error, NotHead) and not isinstance(error, BeyondHead)
            raise _proposal_error(error, self.name, key, request.in_doubt > 0 and not is_final)

    async def head(self, *, timeout: float = DEFAULT_TIMEOUT) -> Entry:
        """Return the last entry. Raises Undecided if the chain is empty."""
        return await self._ask(self._request("GET", ""), timeout, _entry)

    async def read(self, start: int = 0, *, limit: int = 1000, wait: float = 0, timeout: float = DEFAULT_TIMEOUT) -> list[Entry]:
        """Return some consecutive entries from a number on, or from the oldest that is kept. If there is none, wait for up to `wait`.

        Raises Retired if that entry is trimmed, and Sealed if it would wait for one that can never come.
        """
        request = self._request("GET", f"?from={start:d}&limit={limit:d}&wait={wait:f}s")
        request.wait = wait
        return await self._ask(request, timeout, lambda answer: [_entry(each) for each in answer["entries"]])

    async def follow(self, start: int = 0) -> AsyncIterator[Entry]:
        """Yield each entry from a number on, old and new, in order. It waits through outages."""
        while True:
            for entry in await self.read(start, wait=_FOLLOW_POLL, timeout=math.inf):
                start = entry.number + 1
                yield entry

    async def trim(self, before: int, *, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Delete the entries before a number for good, as an administrator, and return the first number that is kept. Raises BeyondHead."""
        return await self._ask(self._request("DELETE", f"?before={before:d}"), timeout, lambda answer: int(answer["first"]))


class Chain:
    """An AsyncChain that blocks."""

    def __init__(self, client: "Client", name: str) -> None:
        self._client, self.name = client, _name(name)

    def append(self, value: bytes | str, *, key: str | None = None, after: int | None = None, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Add a value, and return its number. See AsyncChain.append."""
        return self._client._worker.run(lambda client: client.chain(self.name).append(value, key=key, after=after, timeout=timeout))

    def head(self, *, timeout: float = DEFAULT_TIMEOUT) -> Entry:
        """Return the last entry. Raises Undecided if the chain is empty."""
        return self._client._worker.run(lambda client: client.chain(self.name).head(timeout=timeout))

    def read(self, start: int = 0, *, limit: int = 1000, wait: float = 0, timeout: float = DEFAULT_TIMEOUT) -> list[Entry]:
        """Return some consecutive entries from a number on. See AsyncChain.read."""
        return self._client._worker.run(lambda client: client.chain(self.name).read(start, limit=limit, wait=wait, timeout=timeout))

    def follow(self, start: int = 0) -> Iterator[Entry]:
        """Yield each entry from a number on, old and new, in order. It waits through outages."""
        while True:
            for entry in self.read(start, wait=_FOLLOW_POLL, timeout=math.inf):
                start = entry.number + 1
                yield entry

    def trim(self, before: int, *, timeout: float = DEFAULT_TIMEOUT) -> int:
        """Delete the entries before a number for good. See AsyncChain.trim."""
        return self._client._worker.run(lambda client: client.chain(self.name).trim(before, timeout=timeout))
