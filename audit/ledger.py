"""A judge of seals, retirements, the feed and backups. It shares no code with the judge of 'verdict chaos'."""
import base64, collections, dataclasses, hashlib, json, math, re
from collections.abc import Iterable
from datetime import datetime

from callers import Call
from storage import say

RETENTION_S = 15
RECORDERS_TRIAL = re.compile("[A-Z2-7]{26}")  # 'verdict chaos' proposes one such slot before its record begins


@dataclasses.dataclass
class Order:
    verb: str
    span: dict[str, str]
    began: float
    ended: float = math.inf
    receipt: str = ""


def hold(promise: str, cases: Iterable[tuple[object, object]]) -> None:
    """Each case is whether the promise was kept, and the evidence. A promise without a case is an error of the scene's."""
    found = list(cases)
    broken = [evidence for kept, evidence in found if not kept]
    for evidence in broken[:5]:
        say("BROKEN:", promise, f"{evidence!s:.600}")
    print(json.dumps({"promises": {promise: {"tested": len(found), "broken": len(broken)}}}), flush=True)
    assert found, "nothing has tested that " + promise


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def dated(slot: str) -> float:
    match = re.fullmatch(r"dated/(\w{8})-(\w{4})-7.{21}", slot)
    return int(match[1] + match[2], 16) / 1000 if match else math.inf


def covers(span: dict[str, str], slot: str) -> bool:
    if "name" in span:
        return slot == span["name"]
    return slot.startswith(span["prefix"]) and ("before" not in span or slot < span["before"]) and ("dated_before" not in span or dated(slot) < seconds(span["dated_before"]))


def value_of(line: dict) -> bytes:
    return base64.b64decode(line["value_base64"]) if "value_base64" in line else line["value"].encode()


def receipt(decisions: dict[str, bytes]) -> str:
    digest = sum(int.from_bytes(hashlib.sha256(slot.encode() + b"\0" + value).digest(), "big") for slot, value in decisions.items()) % 2**256
    return f"{len(decisions)} decisions, digest {digest:064x}"


class Ledger:
    def __init__(self, calls: list[Call], orders: list[Order], record: Iterable[str]) -> None:
        """The record is that of 'verdict chaos', whose slots no order covers."""
        self.calls, self.orders = sorted(calls, key=lambda call: call.ended), orders
        self.told: dict[str, tuple[float, bytes]] = {}  # when a client was first told each decision
        self.offered: dict[tuple[str, bytes], float] = collections.defaultdict(lambda: math.inf)
        self.gone: dict[str, float] = {}
        for call in self.calls:
            if call.proposed:
                self.offered[call.slot, call.proposed.encode()] = min(call.began, self.offered[call.slot, call.proposed.encode()])
            if call.outcome in ("won", "decided"):
                self.told.setdefault(call.slot, (call.ended, call.value.encode()))
            if call.outcome in ("sealed", "retired"):
                self.gone.setdefault(call.slot, call.ended)
        self.void = {call.slot for call in self.calls if call.outcome == "sealed"}
        for request in filter(None, (json.loads(line).get("request") for line in record)):
            if request.get("Propose"):
                self.offered[request["Slot"], base64.b64decode(request.get("Value") or "")] = 0
            if request["Outcome"] in ("won", "decided"):
                self.told.setdefault(request["Slot"], (seconds(request["End"]), base64.b64decode(request.get("Answer") or "")))

    def closed(self, slot: str, verbs: tuple[str, ...] = ("seal", "retire"), edge: str = "ended") -> float:
        return min((getattr(order, edge) for order in self.orders if order.verb in verbs and covers(order.span, slot)), default=math.inf)

    def is_sound(self, slot: str, value: bytes) -> bool:
        """Says whether a decision agrees with every answer, and was proposed before the slot was closed."""
        return self.told.get(slot, (0, value))[1] == value and slot not in self.void and self.offered[slot, value] < min(self.closed(slot), self.gone.get(slot, math.inf))

    def is_ordered(self, span: dict[str, str]) -> bool:
        """A feed that finds a vote's slot retired gives a marker for that one name, which an order must then cover."""
        return any(order.verb == "retire" and (order.span == span or "name" in span and covers(order.span, span["name"])) for order in self.orders)

    def judge_calls(self) -> None:
        answered = [call for call in self.calls if call.outcome != "unknown"]
        decided = [call for call in answered if call.outcome in ("won", "decided")]
        late = [call for call in answered if call.began > min(self.closed(call.slot), self.gone.get(call.slot, math.inf))]
        hold("beside seals and retirements a slot has one value, proposed in time", ((self.is_sound(call.slot, call.value.encode()), (call, self.told[call.slot])) for call in decided))
        hold("beside seals and retirements only the winner wins, and wins again", (((call.outcome == "won") == (call.proposed == call.value), call) for call in decided))
        hold("a decided slot is never called undecided or sealed", ((call.outcome in ("won", "decided", "retired"), call) for call in answered if call.began > self.told.get(call.slot, (math.inf,))[0]))
        hold("a slot that is called sealed was never decided", ((slot not in self.told, slot) for slot in self.void))
        hold("a closed slot is never called undecided", ((call.outcome != "undecided", call) for call in late))
        hold("a late rival never wins", ((call.value != call.proposed, call) for call in late if call.proposed and self.offered[call.slot, call.proposed.encode()] == call.began))
        gone = [call for call in answered if call.outcome in ("sealed", "retired")]
        hold("no 410 comes without its order", ((call.ended > self.closed(call.slot, ("retire", "seal") if call.outcome == "sealed" else ("retire",), "began"), call)
                                                for call in gone if call.slot.startswith("day/")))

    def judge_rule(self) -> None:
        gone = [call for call in self.calls if call.outcome in ("sealed", "retired")]
        hold("a rule retires nothing early, and no name without a time", ((call.ended >= dated(call.slot) + RETENTION_S, call) for call in gone if call.slot.startswith("dated/")))

    def judge_listings(self, listings: list[tuple[Order, dict[str, bytes]]]) -> None:
        hold("a listing has the count and digest of its seal", ((receipt(listed) in order.receipt, (order, receipt(listed))) for order, listed in listings))
        hold("a sealed listing has all that anyone was ever told", ((listed.get(slot) == value, slot) for order, listed in listings for slot, (_, value) in self.told.items() if covers(order.span, slot)))
        hold("a sealed listing gives only decisions", ((self.is_sound(*decision), decision) for _, listed in listings for decision in listed.items()))

    def judge_stream(self, what: str, streams: Iterable[Iterable[dict]]) -> None:
        """Each stream has lines with "slot", "retired" and "complete", in the order in which they were written."""
        complete, sound, ordered = [], [], []
        for lines in streams:
            given, spans, due = set(), [], sorted(((at, slot) for slot, (at, _) in self.told.items()), reverse=True)
            for line in lines:
                if RECORDERS_TRIAL.fullmatch(line.get("slot", "")) and not line["value"]:
                    continue
                if "slot" in line or "conflict" in line:
                    given.add(line.get("slot"))
                    sound.append(("conflict" not in line and self.is_sound(line["slot"], value_of(line)), line))
                if "retired" in line and line["retired"] not in spans:
                    spans.append(line["retired"])
                while "complete" in line and due and due[-1][0] < seconds(line["complete"]):
                    at, slot = due.pop()
                    complete.append((slot in given or any(covers(span, slot) for span in spans), (slot, at, line["complete"])))
            ordered += [("dated_before" in span or self.is_ordered(span), span) for span in spans]
        hold(f"{what} has all that was told before its time", complete)
        hold(f"{what} gives only decisions, and markers that were ordered", sound + ordered)
