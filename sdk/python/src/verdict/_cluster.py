"""Gets a request answered by some node: balancing, hedging and retries.

sdk/README.md describes the policy, which the Node and Java packages share.
"""
import asyncio
import json
import math
import os
import random
import re
import ssl
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from time import monotonic
from typing import Any

from ._binding import Binding
from ._http2 import Connection, Response, Trust, connect
from ._types import Conflict, Denied, Invalid, Unavailable, VerdictError

# Times are in seconds.
_ATTEMPT_TIMEOUT = 3.0  # a running node answers within 2 s
_SLOWEST_UPLOAD = 128_000  # bytes a second, for which an attempt is given more time
_CONNECT_TIMEOUT = 10.0
_FIRST_REDIAL = 2.0  # how long a connection is kept to a node that cannot serve
_LONGEST_REDIAL = 4.0  # within the 5 s that a majority is given to settle
_PROBE_INTERVAL = 0.25  # also the longest pause before a call looks for a node again
_PROBE_HEDGE_DELAY = 0.5  # doubles with each hedge
_DISTANCE_PROBES = 4  # the first includes a handshake, so it says little about distance
_NEARBY = 0.005  # differences in distance well below this do not matter
_MAX_HEDGE_DELAY = 0.5  # leaves time to get past two frozen nodes within the promised 2 s
_MIN_HEDGE_DELAY = 0.025
_FIRST_LATENCY = 0.075  # assumed until some have been measured
_SLOWNESS_LASTS = 3.0  # for which slow answers show that the cluster is slow
_RETRY_BUDGET = 50.0
_RETRY_SHARE = 0.1
_RETRY_REWARD = 2  # earned by a call that was refused and then answered, or a spent budget would stay so

_UNNAMED = "its reply names no cluster; it must be a node or proxy newer than 0.1.0, and any other proxy must pass on Verdict-Cluster"

LIST_PATH = "/v1/decisions"
_DEV_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404"
_ENDPOINT = re.compile(r"(https?://)?(\[[0-9a-fA-F:.]+\]|[^\s:/]+):(\d{1,5})/?")


@dataclass
class Request:
    method: str
    path: str
    headers: list[tuple[str, str]] = field(default_factory=list)
    body: bytes = b""
    wait: float = 0  # how long the node may hold it
    in_doubt: int = 0  # attempts that were sent and not rejected, and so may take effect
    heard_at: float = -math.inf  # when part of a reply last arrived
    answered_by: "_Node | None" = None

    def heard(self) -> None:
        self.heard_at = monotonic()


def _problem_in(response: Response) -> dict[str, Any]:
    """Return a response's problem document, or make one for a reply that is not Verdict's."""
    problem = {"type": "", "detail": f"status {response.status}, not from Verdict; check the endpoints and any proxy"}
    if response.content_type == b"application/problem+json":
        try:
            problem.update(json.loads(response.body))
        except (ValueError, TypeError):
            pass
    return {**problem, "status": response.status}


def error_of(problem: dict[str, Any]) -> VerdictError:
    """Return the error for a problem. Only Unavailable is worth a retry."""
    status, detail = problem["status"], problem["detail"]
    if problem["type"] == "urn:verdict:problem:conflicting-decisions":
        return Conflict(detail)
    if status >= 500 or status in (408, 429):
        return Unavailable(detail)
    return Denied(detail) if status in (401, 403) else Invalid(detail)


def _refuses_every_call(batch: Response) -> bool:
    try:
        return batch.body.startswith(b'{"results":[{"problem"') and all(
            isinstance(error_of(result["problem"]), Unavailable) for result in json.loads(batch.body)["results"]
        )
    except (ValueError, LookupError, TypeError):
        return False


def pause_after(elapsed: float) -> float:
    """Return how long a call should pause before it tries again. That grows with its age."""
    return 0.001 + min(elapsed / 2, _PROBE_INTERVAL) * random.uniform(0.5, 1)


class _Pace:
    """The recent latencies and the retry budget of one kind of request."""

    def __init__(self) -> None:
        self._latencies = deque([_FIRST_LATENCY], maxlen=64)
        self.budget = _RETRY_BUDGET
        self._topped_up = self._slow_until = -math.inf
        self._slowest = 0.0

    def observe(self, latency: float) -> None:
        self._latencies.append(latency)
        if latency >= self._slowest or monotonic() >= self._slow_until:
            self._slowest, self._slow_until = latency, monotonic() + _SLOWNESS_LASTS

    def top_up(self, now: float) -> None:
        """Once a second an answer makes sure of one hedge, since an outage may have left nothing."""
        if self.budget < 1 and now >= self._topped_up + 1:
            self.budget, self._topped_up = 1, now

    def hedge_delay(self, patience: float) -> float:
        """Only calls that were slow just now take the delay beyond `patience`."""
        most = patience + (2 * self._slowest if monotonic() < self._slow_until else 0)
        return min(max(_MIN_HEDGE_DELAY, 2 * sorted(self._latencies)[len(self._latencies) * 9 // 10]), most)


class _Node:
    def __init__(self, host: str, port: int, tls: Trust | None, token: str | None, binding: Binding) -> None:
        self.address = f"{host}:{port}"
        self._binding = binding
        self.up = False  # it answered the last probe, and no connection has broken since
        self.suspect = False
        self.in_flight = 0
        self.distance = math.inf
        self.trouble = "no node has answered"
        self._host, self._port, self._tls = host.strip("[]"), port, tls
        self._headers = [(":scheme", "https" if tls else "http"), (":authority", self.address)]
        if token:
            self._headers.append(("authorization", "Bearer " + token))
        self._connection: Connection | None = None
        self._probing: asyncio.Task[None] | None = None
        self._probes = 0
        self._probed_at = self._next_probe = 0.0
        self._redial_at, self._redial_after = math.inf, _FIRST_REDIAL

    def usable(self) -> bool:
        return self.up and self._binding.leads_home(self.address)

    def refused(self) -> None:
        self.suspect = True
        self._redial_at = min(self._redial_at, monotonic() + self._redial_after)

    def cost(self) -> float:
        return (self.in_flight + 1 + random.random()) * (self.distance + _NEARBY)

    def patience_for(self, request: Request) -> float:
        """Return how long a request may wait here for its hedge, however slow earlier calls were."""
        return _MAX_HEDGE_DELAY + self.distance + len(request.body) / _SLOWEST_UPLOAD

    def send(self, request: Request, time_left: float = math.inf) -> "asyncio.Future[Response]":
        assert self._connection
        headers = [(":method", request.method), (":path", request.path), *self._headers, *request.headers]
        if request.method != "GET":
            headers.append(("content-length", str(len(request.body))))
        if self._binding.cluster:
            headers.append(("verdict-cluster", self._binding.cluster))
        timeout = _ATTEMPT_TIMEOUT + request.wait + len(request.body) / _SLOWEST_UPLOAD
        if time_left < timeout:
            headers.append(("verdict-timeout", f"{math.ceil(time_left * 1000)}ms"))
        load = 0 if request.wait else 1
        self.in_flight += load
        connection, sent = self._connection, monotonic()

        def ended(reply: "asyncio.Future[Response]") -> None:
            self.in_flight -= load
            if reply.cancelled():
                return
            error = reply.exception()
            if isinstance(error, TimeoutError) and connection.heard_at > max(sent, monotonic() - _ATTEMPT_TIMEOUT):
                self.suspect = True  # the connection works: a balancer may have given just this request to a frozen node
            elif error:
                self._fail(error)
            elif cluster := reply.result().cluster:
                self._binding.note(self.address, cluster)
                if self._binding.cluster not in ("", cluster):
                    self.trouble = f"{self.address} belongs to cluster {cluster}, and this client to {self._binding.cluster}"

        reply = connection.request(headers, request.body, timeout, request.heard)
        reply.add_done_callback(ended)
        return reply

    def probe_if_due(self) -> None:
        if self._connection and self._connection.closed:
            self.up = False
        if (not self.usable() or self.suspect or self._probes < _DISTANCE_PROBES) and monotonic() >= self._next_probe:
            self._next_probe = math.inf
            self._probing = asyncio.create_task(self._probe())

    async def _probe(self) -> None:
        began = self._probed_at = monotonic()
        try:
            if not self._connection or self._connection.closed:
                self.up, self._redial_at = False, math.inf
                self._connection = await asyncio.wait_for(connect(self._host, self._port, self._tls), _CONNECT_TIMEOUT)
            response = await self._get("/readyz")
            # A proxy may keep /readyz to itself, but a node names its cluster on any path.
            if not response.cluster and not (await self._get("/v1/")).cluster:
                await self._get(LIST_PATH + "?limit=0")  # only here does 0.1.0 name its cluster, which may disagree
                raise ConnectionError(f"status {response.status}, and {_UNNAMED}")
            if response.status == 200:
                self._redial_at, self._redial_after = math.inf, _FIRST_REDIAL
            elif monotonic() >= self._redial_at and not self._connection.is_receiving():
                # Behind a load balancer, another connection may reach another node.
                self._redial_after = min(2 * self._redial_after, _LONGEST_REDIAL)
                raise ConnectionError("the node goes on refusing calls")
            self.up, self.suspect = True, response.status != 200
            self.distance = min(self.distance, monotonic() - began)
            self._probes += 1
        except Exception as error:  # such as a name that cannot be encoded, or a thread that cannot start
            if isinstance(error, TimeoutError) and self.up:  # send() has found that the connection works
                return
            self._fail(error)
            if self._connection:
                self._connection.close("the node stopped answering")
        finally:
            self._next_probe = monotonic() + _PROBE_INTERVAL

    async def _get(self, path: str) -> Response:
        """Hedge a probe until one attempt ends. Calls may be waiting for it, and a balancer may give it to a frozen node."""
        attempts: list[asyncio.Future[Response]] = []
        while True:
            delay = _PROBE_HEDGE_DELAY * 2 ** len(attempts)
            attempts.append(self.send(Request("GET", path)))
            ended, _ = await asyncio.wait(attempts, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
            if ended:
                return ended.pop().result()

    def _fail(self, error: BaseException) -> None:
        self.up, self.trouble = False, f"{self.address}: {str(error) or 'no connection in time'}"
        self._binding.note_failure(self.address, error, monotonic() - self._probed_at)

    async def close(self) -> None:
        if self._probing:
            self._probing.cancel()
            await asyncio.wait([self._probing])
        if self._connection:
            self._connection.close("the client is closed")


class Cluster:
    def __init__(self, endpoints: str | Sequence[str] | None, ca: str | Path | None, credential: str | Path | None, pin: str | None) -> None:
        if endpoints is None:
            endpoints = os.environ.get("VERDICT_ENDPOINTS") or _DEV_ENDPOINTS
        listed = endpoints.replace(",", " ").split() if isinstance(endpoints, str) else endpoints
        found = [match for endpoint in listed if (match := _ENDPOINT.fullmatch(endpoint)) and int(match[3]) < 1 << 16]
        if not found or len(found) < len(listed):
            raise Invalid(f"cannot read the endpoints {endpoints!r}; write HOST:PORT,...")
        ca, credential = ca or os.environ.get("VERDICT_CA"), credential or os.environ.get("VERDICT_CREDENTIAL")
        secure = ca or credential or any(match[1] == "https://" for match in found)
        tls, token = _load_tls(ca, credential) if secure else (None, None)
        addresses = dict.fromkeys((match[2], int(match[3])) for match in found)
        self.binding = Binding([f"{host}:{port}" for host, port in addresses], pin or os.environ.get("VERDICT_CLUSTER") or "")
        self.nodes = [_Node(host, port, tls, token, self.binding) for host, port in addresses]
        self._paces: dict[str, _Pace] = defaultdict(_Pace)
        self.closed = False

    async def close(self) -> None:
        self.closed = True
        for node in self.nodes:
            await node.close()

    def ask(self, request: Request, deadline: float) -> "asyncio.Future[Response | None]":
        """Return the first answer of any node, or None if that is "undecided"."""
        kind = "wait" if request.wait else "list" if request.path.startswith(LIST_PATH) else request.method
        return _Call(self, self._paces[kind], request, deadline).answer

    def choose(self, tried: Counter[_Node]) -> _Node | None:
        self.binding.choose_if_due()
        for node in self.nodes:
            node.probe_if_due()
        up = [node for node in self.nodes if node.usable() and not self.binding.trouble]
        return min(up, key=lambda node: (tried[node], node.suspect, node.cost())) if up else None

    def trouble(self) -> str:
        if self.closed:
            return "the client is closed"
        return self.binding.doubt() or next((node.trouble for node in self.nodes if not node.usable()), "no reply in time")


class _Call:
    """The attempts of one request."""

    def __init__(self, cluster: Cluster, pace: _Pace, request: Request, deadline: float) -> None:
        self.answer: asyncio.Future[Response | None] = asyncio.get_running_loop().create_future()
        self._cluster, self._pace, self._request, self._deadline = cluster, pace, request, deadline
        self._open: dict[asyncio.Future[Response], tuple[_Node, float]] = {}  # with the time of sending
        self._tried: Counter[_Node] = Counter()
        self._unnamed: set[_Node] = set()  # those that have rejected it without naming a cluster
        self._refusal: VerdictError | None = None
        self._rejection: VerdictError | None = None
        # The next attempt is made at _due. Before _free, it must be paid for from the budget.
        self._began = self._due = self._free = monotonic()
        self._first_sent, self._paid, self._shed = math.inf, 0, False
        self._timer: asyncio.TimerHandle | None = None
        pace.budget = min(pace.budget + _RETRY_SHARE, _RETRY_BUDGET)
        self.answer.add_done_callback(self._finish)
        self._step()

    def _step(self) -> None:
        if self.answer.done():
            return
        now = monotonic()
        # After a rejection, only the attempts still open can show that nothing is left in doubt.
        if not now < self._deadline or self._cluster.closed or (self._rejection and not self._open):
            return self.answer.set_exception(self._rejection or self._refusal or Unavailable(self._cluster.trouble()))
        if self._rejection:
            self._due = math.inf
        elif now >= self._due:
            self._attempt(now)
        if self._timer:
            self._timer.cancel()
        self._timer = self.answer.get_loop().call_later(min(self._due, self._deadline) - now, self._step)

    def _attempt(self, now: float) -> None:
        node = self._cluster.choose(self._tried)
        if self._cluster.binding.trouble:
            self._rejection, self._due = Invalid(self._cluster.binding.trouble), now
            return
        arriving = self._open and now < self._request.heard_at + _PROBE_INTERVAL  # a hedge would only share the link with it
        if not node or arriving or (now < self._free and self._pace.budget < 1):
            self._due = now + pause_after(now - self._began)
            return
        if now < self._free:
            self._pace.budget -= 1
            self._paid += 1
        self._first_sent = min(self._first_sent, now)
        delay = self._pace.hedge_delay(node.patience_for(self._request))
        self._due, self._free = now + delay * 2 ** len(self._open), math.inf
        if self._request.wait:  # silence says nothing about a node that holds a wait, so two nodes hold it
            self._due = self._free = math.inf if self._open else self._due
        reply = node.send(self._request, self._deadline - now)
        reply.add_done_callback(self._ended)
        self._open[reply] = node, now
        self._tried[node] += 1
        self._request.in_doubt += 1

    def _ended(self, reply: "asyncio.Future[Response]") -> None:
        if self.answer.done():
            return
        node, sent = self._open.pop(reply)
        if reply.exception():
            self._due = self._free = 0
        else:
            self._met(reply.result(), node, sent)
        self._step()

    def _met(self, response: Response, node: _Node, sent: float) -> None:
        binding = self._cluster.binding
        problem = None if response.status in (200, 201) else _problem_in(response)
        if binding.trouble or response.cluster not in ("", binding.cluster):
            self._request.in_doubt -= response.status == 421
            self._due = self._free = 0
        elif problem is None or problem["type"] == "urn:verdict:problem:undecided":
            if not response.cluster:
                self._refused(Unavailable(f"{node.address}: {_UNNAMED}"), node)
            elif self._open and self._request.method == "POST" and _refuses_every_call(response):
                node.refused()  # being quick to refuse must not beat a node that may yet serve them
            else:
                self._answered(None if problem else response, node, sent)
        elif isinstance(error := error_of(problem), Conflict):
            self.answer.set_exception(error)
        elif isinstance(error, Unavailable):
            self._shed |= response.status == 429
            self._refused(error, node)
        elif response.cluster:
            self._rejection = error
            self._request.in_doubt -= 1
        else:  # a proxy may say anything about an answer that it has lost, and another endpoint may serve the call
            self._unnamed.add(node)
            self._refused(Unavailable(f"{node.address}: {error}"), node)
            if len(self._unnamed) == len(self._cluster.nodes):
                self._rejection = error

    def _refused(self, error: VerdictError, node: _Node) -> None:
        now = monotonic()
        self._refusal = error
        node.refused()
        self._due, self._free = now + pause_after(now - self._began), min(self._free, now + random.uniform(1, 2))

    def _answered(self, response: Response | None, node: _Node, sent: float) -> None:
        self._request.answered_by = node
        self.answer.set_result(response)
        if sent > self._first_sent and not self._shed:  # one node was in trouble, and not the cluster
            self._pace.budget = min(self._pace.budget + self._paid + (_RETRY_REWARD if self._refusal else 0), _RETRY_BUDGET)
        self._pace.top_up(monotonic())
        if not self._request.wait:
            self._pace.observe(monotonic() - sent)
            for other, other_sent in self._open.values():
                other.suspect |= other_sent < sent  # it was overtaken

    def _finish(self, _: object) -> None:
        if self._timer:
            self._timer.cancel()
        # Other attempts stay open, to count against a silent node. After "undecided" a wait's twin is about to end too,
        # and to cancel it would cost a balancer its connection to the node.
        undecided = not self.answer.cancelled() and not self.answer.exception() and self.answer.result() is None
        if self._request.wait and not undecided:
            for reply in self._open:
                reply.cancel()


def _read_revoked(ca: str | Path) -> set[int]:
    """Return the list `revoked` of the access file beside the authority's. A client need not have that, nor the right to read a node's."""
    try:
        text = re.sub("#.*", "", Path(ca).with_name("access.yaml").read_text("utf-8-sig"))
    except (FileNotFoundError, PermissionError):
        return set()
    lists = re.findall(r"""(?:^|[{,]\s*)["']?revoked["']? *:(\s*\[[^]]*]|(?:\s*-.*)*)""", text, re.M)
    return {int(serial.replace(":", ""), 16) for serial in re.findall(r"[\w:]+", " ".join(lists))}


def _load_tls(ca: str | Path | None, credential: str | Path | None) -> tuple[Trust, str | None]:
    try:
        tls = ssl.create_default_context(cafile=ca or None)
        tls.minimum_version = ssl.TLSVersion.TLSv1_3
        tls.set_alpn_protocols(["h2"])
        trust = Trust(tls, _read_revoked(ca) if ca else set())
        if credential:
            if len(words := Path(credential).read_text("utf-8-sig").split()) == 1:
                if not re.fullmatch("[!-~]+", words[0]):
                    raise ValueError("a token is printable ASCII")
                return trust, words[0]
            tls.load_cert_chain(credential)
        return trust, None
    except (OSError, ValueError) as error:
        raise Invalid(f"cannot load the authority {ca}, the access.yaml beside it or the credential {credential}: {error}") from error
