"""Chooses the one cluster whose answers a client takes. docs/clients.md gives the rule and its reasons."""
import math
import re
from time import monotonic

from ._types import Invalid

# Times are in seconds.
_GRACE = 0.25  # for the other endpoints, once most agree
_PATIENCE = 3.0  # after the first answer; an endpoint that is silent for longer is out of reach


class Binding:
    def __init__(self, endpoints: int, pin: str) -> None:
        if not isinstance(pin, str) or pin and not re.fullmatch("[0-9a-f]{32}", pin):
            raise Invalid("a cluster's id is 32 hex digits in lower case; copy it from the cluster file")
        self.cluster = pin  # empty until it is chosen
        self.trouble = ""  # why no call may be made, if that is so
        self._endpoints, self._pinned = endpoints, bool(pin)
        self._named: dict[str, str] = {}  # by endpoint: the cluster that it named last, or "" if it has only failed
        self._due = math.inf

    def leads_home(self, endpoint: str) -> bool:
        return bool(self.cluster) and self._named.get(endpoint) == self.cluster

    def note(self, endpoint: str, cluster: str) -> None:
        """Record the cluster that an endpoint has named, or with "" that it has failed to name one."""
        if endpoint in self._named and cluster in ("", self._named[endpoint]):
            return
        if not self.cluster and self._named.get(endpoint) == "":  # an outage has ended, perhaps for the others too
            self._named = {other: named for other, named in self._named.items() if named}
        self._named[endpoint] = cluster
        named = {endpoint: cluster for endpoint, cluster in self._named.items() if cluster}
        if named:
            delay = 0 if len(self._named) == self._endpoints else _GRACE if 2 * len(named) > self._endpoints else _PATIENCE
            self._due = min(self._due, monotonic() + delay)
            self.trouble = self._disagreement(named)

    def _disagreement(self, named: dict[str, str]) -> str:
        who, expected = ("this client", self.cluster) if self.cluster else min(named.items())
        others = [endpoint for endpoint in named if named[endpoint] != expected]
        confirmed = len(others) < self._endpoints if self._pinned else self.cluster and 2 * (len(named) - len(others)) > self._endpoints
        if confirmed or not others:
            return ""
        return (
            f"an endpoint leads to the wrong cluster: {others[0]} belongs to cluster {named[others[0]]}, and {who} to {expected}; "
            "correct the endpoints, or name the right cluster in VERDICT_CLUSTER"
        )

    def choose_if_due(self) -> None:
        if not self.cluster and not self.trouble and monotonic() >= self._due:
            self.cluster = max(self._named.values())
