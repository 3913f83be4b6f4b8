"""An address may be a balancer's, and lead to the one node that is late to learn of a credential."""
from time import monotonic

_REDIALS = 6
_COUNT_LASTS = 10.0  # seconds


class Denials:
    """Counts the connections in a row on which one address has not known the credential."""

    def __init__(self) -> None:
        self.wants_redial, self._redials, self._until = False, 0, 0.0

    def is_final(self) -> bool:
        """Count a 401, and say whether other connections have had their chance."""
        if monotonic() >= self._until:
            self.clear()
        if not self.wants_redial and self._redials < _REDIALS:
            self.wants_redial, self._redials, self._until = True, self._redials + 1, monotonic() + _COUNT_LASTS
        return not self.wants_redial

    def clear(self) -> None:
        self.wants_redial, self._redials = False, 0
