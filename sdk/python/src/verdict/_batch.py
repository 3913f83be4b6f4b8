"""Sends a batch in parts that the nodes will take, and sends again the calls that they refuse. sdk/README.md gives the rules."""
import asyncio
import json
import math
from collections import deque
from collections.abc import Callable, Sequence
from time import monotonic
from typing import Any, TypeVar

from ._cluster import NOT_VERDICT, Cluster, error_of, holding, pause_after
from ._node import Request
from ._types import Invalid, Unavailable, VerdictError

Item = TypeVar("Item")
Result = TypeVar("Result")

_MOST_CALLS = 1000
_LEAST_BYTES, _MOST_BYTES = 128 << 10, 1 << 20
_PART_TIME = 0.25  # seconds that a part of more than the least bytes should take
_CAUTION_LASTS = 5.0  # seconds after a 429 before parts grow again
# With this preference a node refuses the calls over a rate limit. Otherwise it would hold the request, and look frozen.
_HEADERS = [("content-type", "application/json"), ("prefer", "wait=0")]
_LEFT_OUT = "urn:verdict:problem:answer-too-large"


class PartSize:
    """How much a client puts in one request. All its batches share that, as they share its rate limit and its link."""

    def __init__(self) -> None:
        self.calls, self.bytes = _MOST_CALLS, _LEAST_BYTES
        self._grow_at = -math.inf
        self.paced_at = -math.inf  # when calls of any batch were last let in, soon after a 429 or while others waited for their turn

    def observe(self, calls: int, shed: int, size: int, took: float, crowded: bool) -> None:
        if size >= self.bytes or took > _PART_TIME:
            self.bytes = min(max(int(size * _PART_TIME / max(took, 0.001)), _LEAST_BYTES), _MOST_BYTES)
        if shed:  # of the calls that a rate limit lets in at once, half were saved up
            self.calls, self._grow_at = max((calls - shed or self.calls) // 2, 1), monotonic() + _CAUTION_LASTS
        elif monotonic() >= self._grow_at:
            self.calls = min(self.calls + self.calls // 4 + 1, _MOST_CALLS)
        if shed < calls and (monotonic() < self._grow_at or crowded):
            self.paced_at = monotonic()


async def run_batch(
    cluster: Cluster, size: PartSize, items: Sequence[Item], encode: Callable[[Item], str], decode: Callable[[Any], Result],
    timeout: float,
) -> tuple[list[Result | VerdictError], set[int]]:
    """Return each call's result or error, and the places of the calls that may take effect in spite of their error.

    The timeout begins anew with each answer.
    """
    results: list[Result | VerdictError] = [Unavailable("the batch ended before the call was sent")] * len(items)
    in_doubt: set[int] = set()
    pending, progress_at = deque(range(len(items))), monotonic()
    fitting = _MOST_CALLS  # how many of this batch's results are likely to fit one answer
    refused_since = math.inf  # the first refusal of a whole part since the last answer
    while pending and monotonic() < progress_at + timeout and not cluster.closed:
        part: list[int] = []
        texts, length = [], 0
        while pending and len(part) < min(size.calls, fitting) and length < size.bytes:
            part.append(pending.popleft())
            texts.append(encode(items[part[-1]]))
            length += len(texts[-1])
        headers = [*_HEADERS, ("verdict-max-answer-bytes", str(size.bytes))]
        request = Request("POST", "/v2/batch", headers, ('{"calls":[' + ",".join(texts) + "]}").encode(), was_refused=refused_since < math.inf)
        sent = monotonic()
        try:
            answers, received = await _ask(cluster, request, len(part), progress_at + timeout)
        except VerdictError as error:
            for i in part:
                results[i] = error
            in_doubt.update(part if request.in_doubt else ())
            if isinstance(error, Unavailable):
                pending.extendleft(reversed(part))
                progress_at = max(progress_at, size.paced_at)
            elif monotonic() < progress_at + timeout:
                progress_at = monotonic()
            continue
        took = monotonic() - sent
        shed: list[int] = []
        refused: list[int] = []
        left_out: list[int] = []
        for i, answer in zip(part, answers):
            if "problem" not in answer:
                results[i] = decode(answer)
                continue
            results[i] = error_of(answer["problem"])
            if again := isinstance(results[i], Unavailable):
                (left_out if answer["problem"]["type"] == _LEFT_OUT else shed if answer["problem"]["status"] == 429 else refused).append(i)
            if again or request.in_doubt > 1:
                in_doubt.add(i)
        size.observe(len(part), len(shed), max(length, received, size.bytes if left_out else 0), took, cluster.batches.is_crowded())
        if shed:
            cluster.batches.slow_down(monotonic() + _CAUTION_LASTS)
        fitting = (len(part) - len(left_out) if left_out else min(2 * fitting, _MOST_CALLS)) + 1
        pending.extendleft(reversed(shed + left_out))
        pending.extend(refused)  # last, so that a group that has stopped holds up no other
        if (shed or refused) and request.answered_by:
            request.answered_by.refused()
        if len(shed) + len(refused) + len(left_out) < len(part):
            progress_at = monotonic()
            refused_since = math.inf
        else:
            if not shed:
                refused_since = min(refused_since, monotonic())
                if monotonic() >= refused_since + timeout:  # its waits for a turn would renew the timeout for ever
                    break
            if shed:  # the client's other batches are using its rate
                progress_at = max(progress_at, size.paced_at)
            await asyncio.sleep(min(pause_after(monotonic() - progress_at), progress_at + timeout - monotonic()))
    return results, in_doubt


async def _ask(cluster: Cluster, request: Request, calls: int, deadline: float) -> tuple[list[Any], int]:
    """Return the results, and the size of the answer that held them."""
    response = holding(await cluster.ask(request, deadline), b"application/json")
    try:
        answers: list[Any] = json.loads(response.body)["results"]
        if len(answers) == calls:
            return answers, len(response.body)
    except (ValueError, LookupError, TypeError):
        pass
    raise Invalid(NOT_VERDICT)
