"""The nodes behind each endpoint: their connections, and what the client knows of their health."""
import asyncio
import base64
import contextlib
import ipaddress
import math
import random
from dataclasses import dataclass, field
from time import monotonic
from urllib.parse import quote

from ._denials import Denials
from ._http2 import Connection, Response, connect, resolve
from ._settings import Settings

# Times are in seconds.
_ATTEMPT_TIMEOUT = 3.0  # a running node answers within 2 s
SLOWEST_UPLOAD = 128_000  # bytes a second, for which an attempt is given more time
_CONNECT_TIMEOUT = 10.0
_FIRST_REDIAL = 2.0  # how long a connection is kept to a node that cannot serve
_LONGEST_REDIAL = 4.0  # within the 5 s that a majority is given to settle
PROBE_INTERVAL = 0.25  # also the longest pause before a call looks for a node again
_PROBE_HEDGE_DELAY = 0.5  # doubles with each hedge
_LOOKUP_INTERVAL = 1.0  # for a name of which some addresses serve, and some do not
_DISTANCE_PROBES = 4  # the first includes a handshake, so it says little about distance
_NEARBY = 0.005  # differences in distance well below this do not matter
_MAX_HEDGE_DELAY = 0.5  # leaves time to get past two frozen nodes within the promised 2 s

_AS_PROBE = "verdict-probe", "1"  # or a rate limit would hold it back, and the beats behind it
UNNAMED = "its reply names no cluster; it must be a node, or a proxy that passes on Verdict-Cluster"


@dataclass
class Request:
    method: str
    path: str
    headers: list[tuple[str, str]] = field(default_factory=list)
    body: bytes = b""
    wait: float = 0  # how long the node may hold it
    in_doubt: int = 0  # attempts that were sent and not rejected, and so may take effect
    heard_at: float = -math.inf  # when part of a reply last arrived
    preferred: "Node | None" = None  # to be asked first, while it is well
    slot: bytes = b""  # if a node that holds this slot answers it sooner
    answered_by: "Node | None" = None
    begins_wait: bool = False  # it is the plain read with which a wait begins
    was_refused: bool = False  # it is a part of a batch whose groups seem to have stopped

    def heard(self) -> None:
        self.heard_at = monotonic()


def named_request(method: str, route: str, name: str, query: str = "") -> Request:
    """With dots and slashes escaped there is no path to clean. The header lets a node notice a proxy that does so anyway."""
    path = route + quote(name, safe="").replace(".", "%2E") + (query and f"?{query}")
    return Request(method, path, [("verdict-slot", base64.urlsafe_b64encode(name.encode()).decode().rstrip("="))])


class Node:
    def __init__(self, host: str, ip: str, port: int, settings: Settings) -> None:
        self.ip, self._port, self._settings = ip, port, settings
        # A certificate has neither a name's last dot nor an address's zone.
        self._name = host.removesuffix(".").partition("%")[0].encode("idna").decode()
        authority = f"[{self._name}]:{port}" if ":" in host else f"{self._name}:{port}"
        self.address = authority if host == ip else f"{authority} at {ip}"
        self.cluster = ""  # the one that it named last
        self.id: int | None = None  # as its last probe said
        self.has_been_tried = False  # it has named one, or failed
        self.up = False  # it answered the last probe, and no connection has broken since
        self.suspect = False
        self.denials = Denials()
        self.in_flight = self.waits = 0
        self.distance = math.inf
        self.trouble = f"{self.address} has not answered"
        self._tls = settings.credentials.trust if settings.credentials else None
        self._headers = [(":scheme", "https" if self._tls else "http"), (":authority", authority)]
        self._connection: Connection | None = None
        self.probing: asyncio.Task[None] | None = None
        self._probes = 0
        self._next_probe = 0.0
        self._redial_at, self._redial_after = math.inf, _FIRST_REDIAL

    def usable(self) -> bool:
        return self.up and not self.denials.wants_redial and self.cluster == self._settings.cluster

    def is_sound(self) -> bool:
        return self.usable() and not self.suspect and self._connection is not None and not self._connection.closed

    def is_outdated(self) -> bool:
        """Say whether the authorities, the revocations or the client's certificate have changed since it was made."""
        return self._settings.credentials is not None and self._settings.credentials.trust is not self._tls

    def may_be_revoked(self) -> bool:
        """Say whether the revocations have changed since it was made."""
        return bool(self._tls and self._settings.credentials and self._settings.credentials.trust.revoked != self._tls.revoked)

    def refused(self) -> None:
        self.suspect = True
        self._redial_at = min(self._redial_at, monotonic() + self._redial_after)

    def cost(self) -> float:
        return (self.in_flight + 1 + random.random()) * (self.distance + _NEARBY)

    def patience_for(self, request: Request) -> float:
        """Return how long a request may wait here for its hedge, however slow earlier calls were."""
        return _MAX_HEDGE_DELAY + self.distance + len(request.body) / SLOWEST_UPLOAD

    def send(self, request: Request, time_left: float, token: str) -> "asyncio.Future[Response]":
        assert self._connection
        headers = [(":method", request.method), (":path", request.path), *self._headers, *request.headers]
        if request.method != "GET":
            headers.append(("content-length", str(len(request.body))))
        if token:
            headers.append(("authorization", "Bearer " + token))
        if self._settings.cluster:
            headers.append(("verdict-cluster", self._settings.cluster))
        if (credentials := self._settings.credentials) and credentials.identity:  # a node refuses the request if its credential is another's
            headers.append(("verdict-identity", credentials.identity))
        if credentials and request.method != "GET":
            credentials.maybe_admitted += 1
        timeout = _ATTEMPT_TIMEOUT + request.wait + len(request.body) / SLOWEST_UPLOAD
        if time_left < timeout:
            headers.append(("verdict-timeout", f"{math.ceil(time_left * 1000)}ms"))
        load = 0 if request.wait else 1
        self.in_flight += load
        self.waits += not load
        connection, sent = self._connection, monotonic()

        def ended(reply: "asyncio.Future[Response]") -> None:
            self.in_flight -= load
            self.waits -= not load
            if reply.cancelled():
                return
            error = reply.exception()
            if isinstance(error, TimeoutError) and connection.heard_at > max(sent, monotonic() - _ATTEMPT_TIMEOUT):
                self.suspect = True  # the connection works: a balancer may have given just this request to a frozen node
            elif error:
                self._fail(error)
            elif cluster := reply.result().cluster:
                self.cluster, self.has_been_tried = cluster, True
                self._settings.cluster = self._settings.cluster or cluster
                if cluster != self._settings.cluster:
                    self.trouble = f"{self.address} belongs to cluster {cluster}, and this client to {self._settings.cluster}"
                elif credentials and credentials.lacks_identity():
                    credentials.identity = reply.result().identity
                    if request.method != "GET" and reply.result().status == 401:
                        credentials.maybe_admitted -= 1

        reply = connection.request(headers, request.body, timeout, request.heard, request.wait > 0)
        reply.add_done_callback(ended)
        return reply

    def probe_if_due(self) -> None:
        if self.denials.wants_redial and self._connection:
            if self.in_flight or self._next_probe == math.inf:  # to break off a proposal would leave its outcome unknown
                return
            self.denials.wants_redial, self._next_probe = False, 0
            self._connection.close("the node does not know the credential")
        if self._connection and self._connection.closed:
            self.up = False
        if (not self.usable() or self.suspect or self._probes < _DISTANCE_PROBES) and monotonic() >= self._next_probe:
            self._next_probe = math.inf
            self.probing = asyncio.create_task(self._probe())

    async def _probe(self) -> None:
        began = monotonic()
        try:
            if not self._connection or self._connection.closed:
                self.up, self._redial_at = False, math.inf
                self._connection = await asyncio.wait_for(connect(self._name, self.ip, self._port, self._tls), _CONNECT_TIMEOUT)
            response = await self._get("/readyz")
            # A proxy may keep /readyz to itself, but a node names its cluster on any path.
            if not response.cluster and not (await self._get("/v1/")).cluster:
                raise ConnectionError(f"status {response.status}, and {UNNAMED}")
            if response.status == 200:
                self._redial_at, self._redial_after = math.inf, _FIRST_REDIAL
            elif monotonic() >= self._redial_at and not self._connection.is_receiving():
                # Behind a load balancer, another connection may reach another node.
                self._redial_after = min(2 * self._redial_after, _LONGEST_REDIAL)
                raise ConnectionError("the node goes on refusing calls")
            self.up, self.suspect = True, response.status != 200
            self.id = int(response.node) if response.node.isdigit() else None
            self.distance = min(self.distance, monotonic() - began)
            self._probes += 1
            if self._probes <= _DISTANCE_PROBES and (credentials := self._settings.credentials) and credentials.lacks_identity():
                self.send(Request("GET", "/v1/cluster", [_AS_PROBE]), math.inf, credentials.tokens[0])  # whose answer names it
        except Exception as error:
            if isinstance(error, TimeoutError) and self.up:  # send() has found that the connection works
                return
            self._fail(error)
            if self._connection:
                self._connection.close("the node stopped answering")
        finally:
            self._next_probe = monotonic() + PROBE_INTERVAL

    async def _get(self, path: str) -> Response:
        """Hedge a probe until one attempt ends. Calls may be waiting for it, and a balancer may give it to a frozen node."""
        attempts: list[asyncio.Future[Response]] = []
        while True:
            delay = _PROBE_HEDGE_DELAY * 2 ** len(attempts)
            attempts.append(self.send(Request("GET", path, [_AS_PROBE]), math.inf, self._settings.tokens()[0]))
            ended, _ = await asyncio.wait(attempts, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
            if ended:
                return ended.pop().result()

    def _fail(self, error: BaseException) -> None:
        self.up, self.trouble = False, f"{self.address}: {str(error) or 'no connection in time'}"
        self.has_been_tried = True

    def close(self) -> None:
        if self.probing:
            self.probing.cancel()
        if self._connection:
            self._connection.close("the client has closed the connection")


class Endpoint:
    """One HOST:PORT. Each address of the host is a node of its own, so one that fails is passed over like any other."""

    def __init__(self, host: str, port: int, settings: Settings) -> None:
        self._host, self._port, self._settings = host, port, settings
        self._lookup: asyncio.Task[None] | None = None
        self._lookup_trouble = f"{host}:{port}: the resolver has not answered"
        self.nodes: list[Node] = []
        self._looked_up = -math.inf  # infinite while no other lookup is to begin
        with contextlib.suppress(ValueError):
            self.nodes, self._looked_up = [self._node_at(str(ipaddress.ip_address(host)))], math.inf

    def _node_at(self, ip: str) -> Node:
        return Node(self._host, ip, self._port, self._settings)

    def tend(self) -> None:
        """Replace connections that were made with older files, probe, and look the name up again if an address does not serve."""
        serving = 0
        for i, node in enumerate(self.nodes):
            if node.is_outdated():
                node.close()
                node = self.nodes[i] = self._node_at(node.ip)
            node.probe_if_due()
            serving += node.usable() and not node.suspect
        if serving < max(len(self.nodes), 1) and monotonic() >= self._looked_up + (_LOOKUP_INTERVAL if serving else PROBE_INTERVAL):
            self._looked_up = math.inf
            self._lookup = asyncio.create_task(self._look_up())

    async def _look_up(self) -> None:
        try:
            found = await resolve(self._host)
            for node in [node for node in self.nodes if node.ip not in found and (node.suspect or not node.usable())]:
                node.close()
                self.nodes.remove(node)
            for ip in found - {node.ip for node in self.nodes}:
                self.nodes.append(self._node_at(ip))
                self.nodes[-1].probe_if_due()
        except Exception as error:  # also a name that cannot be encoded, or a thread that cannot start; the known addresses stay
            self._lookup_trouble = f"{self._host}:{self._port}: {error}"
        finally:
            self._looked_up = monotonic()

    def is_misdirected(self) -> bool:
        named = {node.cluster for node in self.nodes}
        return all(node.has_been_tried for node in self.nodes) and any(named) and self._settings.cluster not in named

    def troubles(self) -> list[str]:
        return [node.trouble for node in self.nodes if not node.usable()] if self.nodes else [self._lookup_trouble]

    def close(self) -> list["asyncio.Task[None]"]:
        """Return the tasks that have been cancelled."""
        if self._lookup:
            self._lookup.cancel()
        for node in self.nodes:
            node.close()
        return [task for task in (self._lookup, *(node.probing for node in self.nodes)) if task]
