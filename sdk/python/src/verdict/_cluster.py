"""Gets a request answered by some node: balancing, hedging and retries.

sdk/README.md describes the policy, which the Node and Java packages share.
"""
import asyncio
import json
import math
import random
import secrets
from collections import Counter, defaultdict, deque
from functools import cached_property
from time import monotonic
from typing import Any

from ._claims import Claims
from ._deputy import Deputy
from ._ends import Ends
from ._heartbeat import BEAT_PATH, Heartbeat
from ._http2 import Response
from ._node import PROBE_INTERVAL, SLOWEST_UPLOAD, UNNAMED, Endpoint, Node, Request
from ._placement import LEAST_NODES, Placement
from ._ramp import Ramp
from ._settings import Settings
from ._terms import Terms
from ._turns import Turns
from ._types import BeyondHead, Conflict, Denied, Invalid, Mismatch, NotHead, Retired, Sealed, Unavailable, VerdictError

# Times are in seconds.
_MIN_HEDGE_DELAY = 0.025
_MAX_UPLOAD_DELAY = 0.6  # what a batch's upload may add to that
_THIRD_NODE_BY = 1.7  # so that two frozen nodes cost under 2 s; the later beyond that a second is asked, the less hurry there is
_FIRST_LATENCY = 0.075  # assumed until some have been measured
_SLOWNESS_LASTS = 3.0  # for which slow answers show that the cluster is slow
_OVER_LONGEST = 1.1  # while it is, a call is hedged only after so many times the longest latency that is kept
_OVER_MEDIAN = 1.5  # and so many times the median, since on a full link all calls slow down together
_SURVEY_INTERVAL = 0.02  # of all nodes, while calls go to their slots' own: it takes a good part of a call's time
_RETRY_BUDGET = 50.0
_RETRY_SHARE = 0.1
_RETRY_REWARD = 2  # earned by a call that was refused and then answered, or a spent budget would stay so
_WAIT_DOUBTS = 12  # rounds of 401s that a call passes over while the same connection holds waits, and so may lead to other nodes too
_MAX_SMALL_END = 4 << 10  # bytes
_LARGE_END_DELAY = 1.5  # added to a larger one's, since its hedge would share a slow link with it

LIST_PATH = "/v1/decisions"
WATCH_PATH = "/v1/watch"
ONCE_PATH = "/v1/once/"
LEADERS_PATH = "/v1/leaders/"
NOT_VERDICT = "the reply is not Verdict's; check the endpoints and any proxy"
_GONE = {f"urn:verdict:problem:{kind}": error for kind, error in [("sealed", Sealed), ("retired", Retired), ("not-head", NotHead), ("mismatch", Mismatch)]}
_ANSWERS = ("urn:verdict:problem:undecided", *_GONE)  # the problems that tell of the slot, and not of the request or the node


class Deposed(Invalid):
    """The token holds no term."""


def holding(response: Response | None, content_type: bytes) -> Response:
    """Keep a page that a proxy serves with status 200 from passing for a decision."""
    if response is None or response.content_type != content_type:
        raise Invalid(NOT_VERDICT)
    return response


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
    if problem["type"] == "urn:verdict:problem:beyond-head":  # which says nothing of the other attempts
        return BeyondHead(detail)
    if gone := _GONE.get(str(problem["type"])):
        return gone(detail)
    if status >= 500 or status in (408, 429):
        return Unavailable(detail)
    if problem["type"] == "urn:verdict:problem:deposed":
        return Deposed(detail)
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
    return 0.001 + min(elapsed / 2, PROBE_INTERVAL) * random.uniform(0.5, 1)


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
        latencies = sorted(self._latencies)
        unusual = max(_OVER_LONGEST * latencies[-1], _OVER_MEDIAN * latencies[len(latencies) // 2])
        slow = min(unusual, 2 * self._slowest) if monotonic() < self._slow_until else 0
        return min(max(_MIN_HEDGE_DELAY, 2 * latencies[len(latencies) * 9 // 10]), max(patience, slow))


class Cluster:
    """A client's connections on one event loop.

    The ends of runs go through a second Cluster, with its own connections and budget, and the heartbeat through a third.
    Under a rate limit a node stops reading the connections that carry other calls.
    """

    def __init__(self, settings: Settings, *, is_lane: bool = False) -> None:
        self.settings = settings
        self._lanes = [] if is_lane else [Cluster(settings, is_lane=True) for _ in range(2)]
        self._endpoints = [Endpoint(host, port, settings) for host, port in settings.endpoints]
        self._paces: dict[str, _Pace] = defaultdict(_Pace)
        self._placement = Placement()
        self._up: list[Node] = []  # at the last survey
        self._next_survey = -math.inf
        self.turns, self.claims = Turns(), Claims(self)
        self.shed_at = -math.inf  # when a node last answered 429
        # A balancer may need a new connection to a node for each batch or listing. A thousand handshakes would put it so far behind
        # that it failed every call, the heartbeat included.
        self.batches = Ramp(room=32, growth=0, turn=0.25, plenty=256)
        self.waits = Ramp(room=2, growth=1 / 16, turn=0.05)  # hundreds that began together would stand before a proposal
        self.terms = Terms()
        self.closed = False

    @cached_property
    def deputy(self) -> Deputy:
        return Deputy(self.settings, Heartbeat(self.for_beats, secrets.token_hex(16)))

    @property
    def for_beats(self) -> "Cluster":
        return self._lanes[1]

    @property
    def for_ends(self) -> "Cluster":
        return self._lanes[0]

    @cached_property
    def ends(self) -> Ends:
        return Ends(self.for_ends)

    def nodes(self) -> list[Node]:
        return [node for endpoint in self._endpoints for node in endpoint.nodes]

    def refuse_calls(self) -> None:
        """Any thread may call this."""
        for each in self, *self._lanes:
            each.closed = True

    async def close(self) -> None:
        self.refuse_calls()
        tasks = [task for endpoint in self._endpoints for task in endpoint.close()] + self.terms.cancel()
        if self._lanes:
            await asyncio.gather(*(each.close() for each in self._lanes))
        if tasks:
            await asyncio.wait(tasks)

    def ask(self, request: Request, deadline: float) -> "asyncio.Future[Response | None]":
        """Return the first answer of any node, or None if that is "undecided"."""
        kind = "wait" if request.wait else "list" if request.path.startswith(LIST_PATH) else request.method
        return _Call(self, self._paces[kind], request, deadline).answer

    def tend(self) -> None:
        """Begin to open the connections that are missing."""
        if self.closed:
            return
        if self.settings.credentials:
            self.settings.credentials.reload_if_due()
        for endpoint in self._endpoints:
            endpoint.tend()

    def choose(self, tried: Counter[Node], request: Request) -> Node | None:
        is_placed = request.slot and not tried and len(self._up) >= LEAST_NODES
        best = list(filter(Node.is_sound, self._placement.best_for(request, self._up))) if is_placed else []
        if not best or monotonic() >= self._next_survey:
            self.tend()
            self._up, self._next_survey = [node for node in self.nodes() if node.usable()], monotonic() + _SURVEY_INTERVAL
            best = list(filter(Node.is_sound, best))
        chosen = min(best or self._up, key=lambda node: (tried[node], node.suspect, node is not request.preferred, node.cost()), default=None)
        if chosen and is_placed:
            self._placement.count_call(chosen, self.settings.tokens()[0])
        return chosen

    def trouble(self) -> str:
        if self.closed:
            return "the client is closed"
        troubles = dict.fromkeys(trouble for endpoint in self._endpoints for trouble in endpoint.troubles())
        return "; ".join(list(troubles)[:5]) or "no reply in time"

    def has_no_node_but(self, nodes: set[Node]) -> bool:
        """Say whether these are of every endpoint, and no other address is usable."""
        return all(nodes.intersection(endpoint.nodes) for endpoint in self._endpoints) and nodes.issuperset(filter(Node.usable, self.nodes()))

    def is_mostly(self, nodes: set[Node]) -> bool:
        """Say whether these are most of the nodes, or three of more than five."""
        return 2 * len(nodes) > min(len(self.nodes()), 5) or self.has_no_node_but(nodes)

    def is_misdirected(self) -> bool:
        """Say whether every endpoint has named another cluster."""
        return all(endpoint.is_misdirected() for endpoint in self._endpoints)


class _Call:
    """The attempts of one request."""

    def __init__(self, cluster: Cluster, pace: _Pace, request: Request, deadline: float) -> None:
        self.answer: asyncio.Future[Response | None] = asyncio.get_running_loop().create_future()
        self._cluster, self._pace, self._request, self._deadline = cluster, pace, request, deadline
        self._open: dict[asyncio.Future[Response], tuple[Node, float, str]] = {}  # with the time of sending, and the token
        self._tried: Counter[Node] = Counter()
        self._strangers: dict[str, set[Node]] = defaultdict(set)  # by token: the nodes that do not know it
        self._denials: dict[str, Denied] = {}  # by token
        self._doubts = _WAIT_DOUBTS
        self._refusal: VerdictError | None = None
        self._rejection: VerdictError | None = None
        # The next attempt is made at _due. Before _free, it must be paid for from the budget.
        self._began = self._due = self._free = monotonic()
        self._first_sent, self._paid, self._shed = math.inf, 0, False
        self._timer: asyncio.TimerHandle | None = None
        pace.budget = min(pace.budget + _RETRY_SHARE, _RETRY_BUDGET)
        self.answer.add_done_callback(self._finish)
        if (request.method == "POST" and not request.wait) or request.path.startswith(LIST_PATH):  # what a node holds would keep its place from the others
            self._due = math.inf
            cluster.batches.join(self._begin, request.was_refused)
        elif request.begins_wait or (request.path.startswith(WATCH_PATH) and not request.preferred):  # for half of its time at most
            self._due = (self._began + deadline) / 2
            cluster.waits.join(self._begin)
        self._step_soon()

    def _begin(self) -> None:
        if not self._tried:
            self._due = 0
            self._step_soon()

    def _step_soon(self) -> None:
        if not self.answer.done():
            self._cluster.turns.run(self._step)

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
        self._timer = self.answer.get_loop().call_later(min(self._due, self._deadline) - now, self._step_soon)

    def _attempt(self, now: float) -> None:
        node = self._cluster.choose(self._tried, self._request)
        if not node and self._cluster.is_misdirected():
            why = f"each endpoint leads to the wrong cluster: {self._cluster.trouble()}; correct the endpoints, the credential or VERDICT_CLUSTER"
            self._rejection, self._due = Invalid(why), now
            return
        arriving = self._open and now < self._request.heard_at + PROBE_INTERVAL  # a hedge would only share the link with it
        if not node or arriving or (now < self._free and self._pace.budget < 1):
            self._due = now + pause_after(now - self._began)
            return
        if now < self._free:
            self._pace.budget -= 1
            self._paid += 1
        self._first_sent = min(self._first_sent, now)
        delay = self._pace.hedge_delay(node.patience_for(self._request))
        if len(self._open) == 1 and delay > _THIRD_NODE_BY / 2:
            early = _THIRD_NODE_BY - (now - self._first_sent)
            delay = min(delay, max(early, -2 * early, _MIN_HEDGE_DELAY))
        self._due, self._free = now + delay * 2 ** max(len(self._open) - 1, 0), math.inf  # two nodes may be frozen
        if self._request.method == "POST":  # a hedge of a batch that is still being sent would only share the link with it
            self._due += min(len(self._request.body) / SLOWEST_UPLOAD, _MAX_UPLOAD_DELAY)
        elif len(self._request.body) > _MAX_SMALL_END and self._request.path.startswith(ONCE_PATH):
            self._due += _LARGE_END_DELAY
        if self._request.path.startswith(WATCH_PATH):  # a second node would have to find the watcher's place anew
            self._due = math.inf
        elif self._request.wait:  # silence says nothing about a node that holds a wait, so two nodes hold it
            self._due = self._free = math.inf if self._open else self._due
        token = min(self._cluster.settings.tokens(), key=self._denials.__contains__)
        reply = node.send(self._request, self._deadline - now, token)
        reply.add_done_callback(self._ended)
        self._open[reply] = node, now, token
        self._tried[node] += 1
        self._request.in_doubt += 1

    def _ended(self, reply: "asyncio.Future[Response]") -> None:
        if self.answer.done():
            return
        node, sent, token = self._open.pop(reply)
        if credentials := self._cluster.settings.credentials:
            credentials.reload_if_due()
        if reply.exception() or node.may_be_revoked():
            self._due = self._free = 0
        else:
            self._met(reply.result(), node, sent, token)
        self._step_soon()

    def _met(self, response: Response, node: Node, sent: float, token: str) -> None:
        problem = None if response.status in (200, 201, 202, 204) else _problem_in(response)
        if response.cluster not in ("", self._cluster.settings.cluster):
            self._request.in_doubt -= response.status == 421
            self._due = self._free = 0
        elif problem is None or problem["type"] in _ANSWERS:
            if not response.cluster:
                self._refused(Unavailable(f"{node.address}: {UNNAMED}"), node)
            elif problem and problem["type"] in _GONE:
                self._request.in_doubt -= 1
                self._answered(error_of(problem), node, sent)
            elif self._open and self._request.method == "POST" and _refuses_every_call(response):
                node.refused()  # being quick to refuse must not beat a node that may yet serve them
            else:
                self._answered(None if problem else response, node, sent)
        elif problem["type"] == "urn:verdict:problem:no-such-route" and self._request.path.startswith((ONCE_PATH, BEAT_PATH)):
            self._request.in_doubt -= 1
            self._refused(Unavailable(f"{node.address} has a release that does not serve once; upgrade it"), node)
        elif isinstance(error := error_of(problem), Conflict) and response.cluster:
            self.answer.set_exception(error)
        elif isinstance(error, Unavailable):
            if response.status == 429:
                self._shed, self._cluster.shed_at = True, monotonic()
            self._request.in_doubt -= problem["type"] == "urn:verdict:problem:not-begun"
            self._refused(error, node)
        elif response.cluster:
            self._request.in_doubt -= 1
            if isinstance(error, Denied):
                self._denied(error, response.status, node, token)
            else:
                self._rejection = error
        else:  # only Verdict's own answer is final: a balancer says 404 while it has no route, and anything about an answer that it has lost
            self._refused(Unavailable(f"{node.address}: {error}"), node)

    def _denied(self, error: Denied, status: int, node: Node, token: str) -> None:
        """A denial is final only once the files have no other credential to try. A few nodes may only be late to learn of one."""
        unaware = Unavailable(f"{node.address}: {error}")
        if credentials := self._cluster.settings.credentials:
            credentials.reload()
        if not node.is_outdated():
            self._strangers[token].add(node)
            if status == 401 and not self._cluster.is_mostly(self._strangers[token]):
                return self._refused(unaware, node)
            self._denials[token] = error
        tokens = self._cluster.settings.tokens()
        if all(each in self._denials for each in tokens):
            if status == 401 and not node.is_outdated() and self._may_hide_others(self._strangers[token]):
                self._strangers.clear()
                self._denials.clear()
                return self._refused(unaware, node)
            self._rejection = self._denials[tokens[0]]
        self._due = self._free = 0

    def _may_hide_others(self, strangers: set[Node]) -> bool:
        """Count a 401 of each, and say whether a retry may yet reach another node. One or two endpoints may be balancers."""
        if len(self._cluster.settings.endpoints) > 2:
            return False
        if any(node.waits for node in strangers):
            self._doubts -= 1
            return self._doubts >= 0
        return False in [node.denials.is_final() for node in strangers]

    def _refused(self, error: VerdictError, node: Node) -> None:
        now = monotonic()
        self._refusal = error
        node.refused()
        self._due = now + pause_after(now - self._began)
        is_renewal = self._request.method == "PUT" and self._request.path.startswith(LEADERS_PATH)  # which has little time left after an outage
        self._free = min(self._free, self._due if is_renewal and not self._shed else now + random.uniform(1, 2))

    def _answered(self, answer: Response | VerdictError | None, node: Node, sent: float) -> None:
        self._request.answered_by = node
        node.denials.clear()
        if isinstance(answer, VerdictError):
            self.answer.set_exception(answer)
        else:
            self.answer.set_result(answer)
        if sent > self._first_sent and not self._shed:  # one node was in trouble, and not the cluster
            self._pace.budget = min(self._pace.budget + self._paid + (_RETRY_REWARD if self._refusal else 0), _RETRY_BUDGET)
        self._pace.top_up(monotonic())
        if not self._request.wait:
            self._pace.observe(monotonic() - sent)
            for other, other_sent, _ in self._open.values():
                other.suspect |= other_sent < sent  # it was overtaken

    def _finish(self, _: object) -> None:
        self._cluster.batches.leave(self._begin)
        self._cluster.waits.leave(self._begin)
        if self._timer:
            self._timer.cancel()
        # Other attempts stay open, to count against a silent node. After "undecided" or "in progress" a wait's twin is about to end too,
        # and to cancel it would cost a balancer its connection to the node.
        undecided = not self.answer.cancelled() and not self.answer.exception() and (self.answer.result() or Response(202)).status == 202
        if self._request.wait and not undecided:
            for reply in self._open:
                reply.cancel()
