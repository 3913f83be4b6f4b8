"""Chooses the one cluster whose answers a client takes. docs/clients.md gives the rule and its reasons."""
import math
import re
import ssl
from time import monotonic

from ._types import Invalid

# Times are in seconds.
_GRACE = 0.25  # for the other endpoints, once most agree
_SLOW_FAILURE = 1.0  # one that takes this long is most likely some timer's, and counts as silence


class Binding:
    def __init__(self, endpoints: list[str], pin: str) -> None:
        if not isinstance(pin, str) or pin and not re.fullmatch("[0-9a-f]{32}", pin):
            raise Invalid("a cluster's id is 32 hex digits in lower case; copy it from the cluster file")
        self.cluster = pin  # empty until it is chosen
        self.trouble = ""  # why no call may be made, if that is so
        self._endpoints, self._pinned = endpoints, bool(pin)
        self._named: dict[str, str] = {}  # by endpoint: the cluster that it named last, or "" if it has only failed
        self._refusing: set[str] = set()  # those whose last failure was their own, and came at once
        self._due = math.inf

    def leads_home(self, endpoint: str) -> bool:
        return bool(self.cluster) and self._named.get(endpoint) == self.cluster

    def note_failure(self, endpoint: str, error: BaseException, took: float) -> None:
        # Any other error comes from this machine, a router or a resolver, and says only that the endpoint was not reached.
        its_own = isinstance(error, (ConnectionError, ssl.SSLError))
        (self._refusing.add if its_own and took < _SLOW_FAILURE else self._refusing.discard)(endpoint)
        self.note(endpoint, "")

    def doubt(self) -> str:
        """Return why the cluster that has been named cannot be chosen, if a silent endpoint is the reason."""
        if self.cluster or not (cluster := max(self._named.values(), default="")):
            return ""
        silent = [e for e in self._endpoints if e not in self._named or not self._named[e] and e not in self._refusing]
        if not silent or 2 * list(self._named.values()).count(cluster) > len(self._endpoints):
            return ""
        return f"{silent[0]} is silent, and may lead to another cluster than {cluster}; correct the endpoints, or name the right cluster in VERDICT_CLUSTER"

    def note(self, endpoint: str, cluster: str) -> None:
        """Record the cluster that an endpoint has named, or with "" that it has failed to name one."""
        if endpoint in self._named and cluster in ("", self._named[endpoint]):
            return
        if not self.cluster and self._named.get(endpoint) == "":  # an outage has ended, perhaps for the others too
            self._named = {other: named for other, named in self._named.items() if named}
        self._named[endpoint] = cluster
        named = {endpoint: cluster for endpoint, cluster in self._named.items() if cluster}
        if named:
            delay = 0 if len(self._named) == len(self._endpoints) else _GRACE if 2 * len(named) > len(self._endpoints) else math.inf
            self._due = min(self._due, monotonic() + delay)
            self.trouble = self._disagreement(named)

    def _disagreement(self, named: dict[str, str]) -> str:
        who, expected = ("this client", self.cluster) if self.cluster else min(named.items())
        others = [endpoint for endpoint in named if named[endpoint] != expected]
        confirmed = len(others) < len(self._endpoints) if self._pinned else self.cluster and 2 * (len(named) - len(others)) > len(self._endpoints)
        if confirmed or not others:
            return ""
        return (
            f"an endpoint leads to the wrong cluster: {others[0]} belongs to cluster {named[others[0]]}, and {who} to {expected}; "
            "correct the endpoints, or name the right cluster in VERDICT_CLUSTER"
        )

    def choose_if_due(self) -> None:
        if not self.cluster and not self.trouble and monotonic() >= self._due and not self.doubt():
            self.cluster = max(self._named.values())
