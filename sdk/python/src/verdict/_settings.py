"""What a client is told when it is made: its endpoints, its credentials and its cluster."""
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from ._credentials import Credentials
from ._types import Invalid

_DEV_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404"
_ENDPOINT = re.compile(r"(?:https?://)?(?:\[([0-9a-fA-F:.]+(?:%[\w.-]+)?)\]|([^\s:/@\[\]]+)):(\d{1,5})/?")


class Settings:
    def __init__(self, endpoints: str | Sequence[str] | None, ca: str | Path | None, credential: str | Path | None, cluster: str | None) -> None:
        if endpoints is None:
            endpoints = os.environ.get("VERDICT_ENDPOINTS") or None
        given = _DEV_ENDPOINTS if endpoints is None else endpoints
        listed = given.replace(",", " ").split() if isinstance(given, str) else given
        found = [match for endpoint in listed if (match := _ENDPOINT.fullmatch(endpoint)) and int(match[3]) < 1 << 16]
        if not found or len(found) < len(listed):
            raise Invalid(f"cannot read the endpoints {endpoints!r}; write HOST:PORT,... with an IPv6 address in brackets")
        self.endpoints = list(dict.fromkeys((match[1] or match[2].lower(), int(match[3])) for match in found))

        ca, credential = ca or os.environ.get("VERDICT_CA"), credential or os.environ.get("VERDICT_CREDENTIAL")
        secure = ca or credential or any(endpoint.startswith("https://") for endpoint in listed)
        self.credentials = Credentials(ca, credential) if secure else None

        named = self.credentials.cluster if self.credentials else ""
        self.cluster = cluster or os.environ.get("VERDICT_CLUSTER") or named  # for `verdict dev` alone, empty until its first answer
        if not self.cluster and endpoints is not None:
            raise Invalid("the client does not know its cluster; set VERDICT_CLUSTER, or the argument cluster, to the id on the line `cluster:` of the cluster file")
        if not isinstance(self.cluster, str) or not re.fullmatch("([0-9a-f]{32})?", self.cluster):
            raise Invalid("a cluster's id is 32 hex digits in lower case; copy it from the cluster file")
        if named and named != self.cluster:
            raise Invalid(f"the credential is for cluster {named}, but VERDICT_CLUSTER or the argument cluster says {self.cluster}; correct one of them")
        if self.credentials:
            self.credentials.cluster = self.cluster

    def export(self) -> list[Any]:
        """Return what `imported` takes in another process. It fits JSON, and holds the secrets."""
        return [self.endpoints, self.cluster, self.credentials and self.credentials.export()]

    @classmethod
    def imported(cls, exported: list[Any]) -> "Settings":
        self = cls.__new__(cls)
        self.endpoints, self.cluster, credentials = exported
        self.credentials = credentials and Credentials.imported(credentials)
        return self

    def tokens(self) -> list[str]:
        """Return those to try, in order. The empty one is not sent."""
        return self.credentials.tokens if self.credentials else [""]
