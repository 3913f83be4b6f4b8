"""The judge of what names.py records. It knows only the promises of docs/chains.md and docs/once.md."""
import bisect, collections, itertools, math
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from ledger import hold

LEASE_S = 1
STATUSES = {"claim": (200, 201), "holder": (200, 404), "append": (201, 409), "head": (200, 404), "page": (200,), "observe": (200,), "campaign": (200, 201, 409),
            "renew": (200, 409), "resign": (200,), "begin": (200, 201, 202), "end": (200, 201, 202), "look": (200, 202, 404), "pay": (201, 409)}


class Call(NamedTuple):
    way: str
    kind: str
    name: str
    key: str  # it is also the claim's owner, the entry's value, the term's holder or the run's result
    detail: Any  # a claim's names, the number that an append must follow, the run to take over, or how a run ends
    began: float
    ended: float
    status: int  # 0 if the outcome is unknown
    body: dict


def highest_before(told: Iterable[tuple[str, float, int]]) -> Callable[[str, float], int]:
    """Takes a name, a time and a number for each answer. Returns what gives the highest number that was told for a name before a time."""
    rows = collections.defaultdict(lambda: [(0.0, 0)])
    for name, at, number in sorted(told):
        rows[name].append((at, max(number, rows[name][-1][1])))
    return lambda name, at: rows[name][bisect.bisect(rows[name], (at, -1)) - 1][1]


def judge(calls: list[Call], chains: dict[str, list[dict]], handled: list[str], when: str = "") -> None:
    """Every claim and append must have been answered by now, and the chains read since. The middleware's handlers ran for the orders in handled."""
    answered, first_sent = collections.defaultdict(list), {}
    for call in sorted(calls, key=lambda call: call.began):
        first_sent.setdefault(call.key, call.began)
        if call.status in STATUSES[call.kind]:
            answered[call.kind].append(call)
    checks = {"claims, chains, elections and once give only the answers of the manual": ((call.status in STATUSES[call.kind], call) for call in calls if call.status),
              **of_claims(answered), **of_chains(answered, chains, first_sent), **of_elections(answered, calls), **of_once(answered, calls), **of_middleware(answered, handled)}
    for promise, cases in checks.items():
        hold(when + promise, cases)


def of_claims(answered: dict[str, list[Call]]) -> dict:
    claims, asked = answered["claim"], answered["holder"]
    first = {call.key: call for call in reversed(claims)}
    won = {owner: call.detail for owner, call in first.items() if call.status == 201}
    holder, known = {name: owner for owner, names in won.items() for name in names}, collections.defaultdict(lambda: math.inf)
    for call in claims + asked:
        if owner := call.body.get("owner"):
            known[owner] = min(known[owner], call.ended)
    return {
        "claims: no name has two holders": [(holder[name] == owner, (name, owner)) for owner, names in won.items() for name in names],
        "claims: a retry gets the same answer": [(call.body == first[call.key].body, (call, first[call.key])) for call in claims if call is not first[call.key]],
        "claims: one loses only to a holder of one of its names": [(call.body["name"] in call.detail and holder.get(call.body["name"]) == call.body["owner"], call) for call in claims if call.status == 200],
        "claims: a loser holds no name": [(holder.get(call.name) == call.body["owner"], call) for call in asked if call.status == 200],
        "claims: once anyone is told of a win, none of its names is free": [(call.status == 200, call) for call in asked if call.name in holder and call.began > known[holder[call.name]]],
    }


def of_chains(answered: dict[str, list[Call]], chains: dict[str, list[dict]], first_sent: dict[str, float]) -> dict:
    appended, heads = [call for call in answered["append"] if call.status == 201], answered["head"]
    stored = {(chain, entry["number"]): entry["value"] for chain, entries in chains.items() for entry in entries}
    copies, told = collections.Counter(stored.values()), {(call.name, call.key) for call in appended}
    head = highest_before((call.name, call.ended, call.body.get("number", 0)) for call in appended + heads)
    return {
        "chains: numbers have no gaps": [(entry["number"] == n, entry) for entries in chains.values() for n, entry in enumerate(entries, 1)],
        "chains: each entry was appended, and a key has one number": [(copies[key] == 1 and (chain, key) in told, key) for (chain, _), key in stored.items()],
        "chains: an entry keeps the number that anyone was told": [(stored.get((call.name, call.body["number"])) == call.body.get("value", call.key), call) for call in appended + heads if call.status < 300],
        "chains: a head is never stale": [(call.body.get("number", 0) >= head(call.name, call.began), call) for call in heads],
        "chains: an append follows all that was told before it": [(call.body["number"] > head(call.name, first_sent[call.key]), call) for call in appended],
        "chains: an append after a number gets the next, or never any":
            [(call.body["number"] == call.detail + 1 if call.status == 201 else call.body["type"].endswith("not-head") and not copies[call.key], call) for call in answered["append"] if call.detail is not None or call.status == 409],
    }


def of_elections(answered: dict[str, list[Call]], calls: list[Call]) -> dict:
    shown = [call for kind in ("observe", "campaign", "renew") for call in answered[kind] if call.body.get("term")]
    wins = [call for call in shown if call.status == 201]
    holder, latest = {(call.name, call.body["term"]): call.body["holder"] for call in shown}, highest_before((call.name, call.ended, call.body["term"]) for call in shown)
    resigned, leads = {call.key: call.began for call in calls if call.kind == "resign"}, {}
    for call in wins + [call for call in answered["renew"] if call.status == 200]:
        if call.ended < leads.get(call.key, math.inf):  # a holder whose lease has run out stops, whatever a later answer says
            leads[call.key] = call.began + LEASE_S
    in_order = sorted(wins, key=lambda call: (call.name, call.body["term"]))
    return {
        "elections: no term has two holders": [(holder[call.name, call.body["term"]] == (call.key if call.status == 201 else call.body["holder"]), call) for call in shown],
        "elections: each term is higher than the last": [(call.body["term"] >= latest(call.name, call.began) + (call.status == 201), call) for call in shown],
        "elections: no rival wins while a lease runs": [(later.ended >= min(leads[call.key], resigned.get(call.key, math.inf)), (call, later)) for call, later in itertools.pairwise(in_order) if call.name == later.name],
    }


def of_once(answered: dict[str, list[Call]], calls: list[Call]) -> dict:
    runs = [call for call in answered["begin"] if call.status == 201]
    runner, last = {(call.name, call.body["fence"]): call.key for call in runs}, highest_before((call.name, 1, call.body["fence"]) for call in runs)
    declared = {call.key: call.detail for call in calls if call.kind == "end"}
    released = {call.key: call.began for call in calls if call.kind == "end" and call.detail == "release"}
    ended = [call for kind in ("begin", "end", "look") for call in answered[kind] if call.body.get("state") in ("succeeded", "failed")]
    over = highest_before((call.name, call.ended, 1) for call in ended)

    def is_of_the_last_run(call: Call) -> bool:
        token = runner.get((call.name, call.body["fence"]))
        return (call.body["fence"] == last(call.name, 2) and declared.get(token) == {"succeeded": "result", "failed": "failure"}[call.body["state"]] and
                (call.key if call.status == 201 else call.body.get("value", call.body.get("message"))) == token)
    return {
        "once in HTTP: no fencing number is given twice": [(runner[call.name, call.body["fence"]] == call.key, call) for call in runs],
        "once in HTTP: all get the end that the highest run declared": [(is_of_the_last_run(call), call) for call in ended],
        "once in HTTP: a recorded end stays": [(call.body.get("state") in ("succeeded", "failed"), call) for call in answered["begin"] + answered["look"] if over(call.name, call.began)],
        "once in HTTP: it runs again only after a takeover or a release":
            [(call.detail == call.body["fence"] - 1 or released.get(runner.get((call.name, call.body["fence"] - 1)), math.inf) < call.ended, call) for call in runs if call.body["fence"] > 1],
    }


def of_middleware(answered: dict[str, list[Call]], handled: list[str]) -> dict:
    paid = [call for call in answered["pay"] if call.status == 201]
    response = {call.name: call.body for call in paid}
    return {
        "the middleware runs a handler at most once for a key": [(count == 1, order) for order, count in collections.Counter(handled).items()],
        "the middleware gives every retry the first response": [(call.body == response[call.name], call) for call in paid],
    }
