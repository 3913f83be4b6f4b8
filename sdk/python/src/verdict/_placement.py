"""Which nodes can answer a call for a slot without passing it on. It is only a hint: any node serves any slot.

api/openapi.yaml describes the table, at /v1/placement.
"""
import asyncio
import contextlib
import json
import math
import struct
from time import monotonic

from ._http2 import Response
from ._node import Node, Request

LEAST_NODES = 6  # fewer are a small cluster, a few nodes of a large one, or balancers
_CALLS_PER_UPDATE = 64
_UPDATE_INTERVAL = 1.0  # seconds
_SPARE_CALLS = 8  # that a node may have in flight beyond twice the others' mean


class Placement:
    def __init__(self) -> None:
        self._version, self._calls = -1, 0
        self._next_update = -math.inf
        self._groups: list[list[int]] = []
        self._orders: list[list[int]] = []
        self._avoid: set[int] = set()

    def best_for(self, request: Request, nodes: list[Node]) -> list[Node]:
        """Return a proposal's home, or a read's replicas. Return none if any is not among the nodes, since that may be the nearest."""
        if not self._groups:
            return []
        seats = self._groups[_xxh64(request.slot) % len(self._groups)]
        ranked = request.method == "PUT" and self._orders
        if ranked:
            seats = [seats[seat] for seat in self._orders[_scramble(request.slot) % len(self._orders)]]
        wanted = set([each for each in seats if each not in self._avoid][:1 if ranked else None])
        best = [node for node in nodes if node.id in wanted]
        if len({node.id for node in best}) < len(wanted):
            return []
        total = sum(node.in_flight for node in nodes)  # a silent or slow node stops getting calls before anything has noticed it
        return [node for node in best if (node.in_flight - _SPARE_CALLS) * (len(nodes) - 1) <= 2 * (total - node.in_flight)]

    def count_call(self, node: Node, token: str) -> None:
        """Now and then ask the node that is to get a call for the table. No call waits for that."""
        self._calls += 1
        if self._calls >= _CALLS_PER_UPDATE and node.id is not None and monotonic() >= self._next_update:
            self._calls, self._next_update = 0, monotonic() + _UPDATE_INTERVAL
            node.send(Request("GET", f"/v1/placement?known={self._version}"), math.inf, token).add_done_callback(self._update)

    def _update(self, reply: "asyncio.Future[Response]") -> None:
        if reply.cancelled() or reply.exception() or reply.result().status != 200:
            return
        with contextlib.suppress(ValueError, LookupError, TypeError, OverflowError):  # what is not a table changes nothing
            table = json.loads(reply.result().body)
            self._avoid = set(table["avoid"])
            if "groups" in table:
                groups, orders = ([[int(each) for each in row] for row in table[name]] for name in ("groups", "orders"))
                size = min(map(len, groups))
                if all(0 <= seat < size for order in orders for seat in order):
                    self._version, self._groups, self._orders = int(table["version"]), groups, orders


_MASK = (1 << 64) - 1
_P1, _P2, _P3, _P4, _P5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5


def _rotate(x: int, bits: int) -> int:
    x &= _MASK
    return (x << bits | x >> 64 - bits) & _MASK


def _round(lane: int, word: int) -> int:
    return _rotate(lane + word * _P2, 31) * _P1 & _MASK


def _xxh64(data: bytes) -> int:
    words, striped = struct.unpack_from(f"<{len(data) // 8}Q", data), len(data) // 32 * 4
    h = _P5
    if striped:
        lanes = [_P1 + _P2, _P2, 0, -_P1]
        for i in range(striped):
            lanes[i % 4] = _round(lanes[i % 4], words[i])
        h = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            h = (h ^ _round(0, lane)) * _P1 + _P4 & _MASK
    h += len(data)
    for word in words[striped:]:
        h = _rotate(h ^ _round(0, word), 27) * _P1 + _P4
    rest = data[8 * len(words):]
    if len(rest) >= 4:
        h, rest = _rotate(h ^ int.from_bytes(rest[:4], "little") * _P1, 23) * _P2 + _P3, rest[4:]
    for byte in rest:
        h = _rotate(h ^ byte * _P5, 11) * _P1
    h &= _MASK
    h = (h ^ h >> 33) * _P2 & _MASK
    h = (h ^ h >> 29) * _P3 & _MASK
    return h ^ h >> 32


def _scramble(data: bytes) -> int:
    """FNV-1a, with the finaliser of SplitMix64."""
    h = 0xCBF29CE484222325
    for byte in data:
        h = (h ^ byte) * 0x100000001B3 & _MASK
    h = (h ^ h >> 30) * 0xBF58476D1CE4E5B9 & _MASK
    h = (h ^ h >> 27) * 0x94D049BB133111EB & _MASK
    return h ^ h >> 31
