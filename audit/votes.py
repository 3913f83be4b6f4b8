"""A scene in which callers have been told decisions that the majority in reach holds only as one replica's vote.

A read, the feed or a few seconds of waiting finishes such a vote. So the scenes of books.py, whose callers never rest, have none left by the time that they seal.
"""
import concurrent.futures, contextlib, json, os, time
from collections.abc import Iterator
from pathlib import Path

from books import READER, backed_up, insist
from callers import HTTP, Call
from cluster import Cluster, address
from ledger import Ledger, Order, value_of
from storage import expect_ready, say


class Votes:
    def __init__(self) -> None:
        self.c, self.pool = Cluster(groups=40, bad_disks=True), concurrent.futures.ThreadPoolExecutor(32)
        self.calls: list[Call] = []
        self.orders: list[Order] = []
        self.hidden: dict[str, int] = {}  # how many decisions were seen as a lone vote, by what then looked for them

    def ask(self, node: int, slots: list[str], value: str) -> list[Call]:
        began, answers = time.time(), HTTP().batch(node, [(slot, value) for slot in slots])
        calls = [Call("batch", node, slot, value, began, time.time(), *answer) for slot, answer in zip(slots, answers, strict=True)]
        self.calls += calls
        return calls

    @contextlib.contextmanager
    def hiding(self, what: str, slots: list[str], first: int) -> Iterator[None]:
        """Nodes a, b and the bridge vote alone. b's disk hangs until the bridge is cut off too, so the bridge never hears of the decisions. The body reaches only the bridge and the other two."""
        c = self.c
        a, b, bridge, *absent = ((first + i) % 5 for i in range(5))
        expect_ready(c)
        with c.isolate([a, b], absent), contextlib.ExitStack() as later:
            time.sleep(1)
            Path(f"data.{b}.disk").write_text(json.dumps({"Stalled": True}))
            time.sleep(0.1)
            proposed = self.pool.submit(self.ask, a, slots, "first")
            time.sleep(0.15)
            later.enter_context(c.isolate([a, b], [bridge]))
            Path(f"data.{b}.disk").write_text("{}")
            Path(f"data.{bridge}.disk").write_text(json.dumps({"Flush": 100_000_000}))  # so that the other two take each step first
            time.sleep(0.2)
            os.environ["VERDICT_ENDPOINTS"] = ",".join(map(address, absent))
            looks = [self.pool.submit(c.administer, bridge, "/v1/inspect?slot=" + slot) for slot in slots[:20]]
            if what != "seal":  # which must come before the other two copy the votes, and may overlap the calls
                proposed.result()
            yield
            won = {call.slot for call in proposed.result() if call.outcome == "won"}
            seen = [json.loads(found) for look in looks if (found := look.result())]
            hidden = sum(found["slot"] in won and "decision" not in found and any("voted" in held for held in found["replicas"]) for found in seen)
            self.hidden[what] = self.hidden.get(what, 0) + hidden
            say(f"{what}: {len(won)} slots were won, and n{bridge} knew no decision for {hidden} of {len(seen)} that were inspected")
        Path(f"data.{bridge}.disk").write_text("{}")
        os.environ["VERDICT_ENDPOINTS"] = c.endpoints


def lines(*words: str) -> list[dict]:
    return [json.loads(line) for line in insist(*words).splitlines()]


def lone_votes() -> None:
    """A seal, the feed and a backup are each the first to look for such decisions. Watchers then connect just after a decision, with two nodes down."""
    v, listings = Votes(), []
    c, watch = v.c, ("watch", *READER, "--progress", "--until-complete")
    resumed, scans, backups = lines(*watch, "--cursor-file", "cursor", ""), [], []
    insist("backup", "--until-complete", "data.backup")
    for day, what in enumerate(["seal", "cursor", "seal", "scan", "seal", "backup"] * 2):
        prefix = f"day/{day}/"
        slots, unused = [f"{prefix}{i}" for i in range(200)], [f"{prefix}unused-{i}" for i in range(50)]
        with v.hiding(what, slots, day):
            if what == "seal":
                v.orders.append(order := Order("seal", {"prefix": prefix}, time.time()))
                order.receipt, order.ended = insist("seal", "--yes", prefix), time.time()
                listings.append((order, {line["slot"]: value_of(line) for line in lines("export", "--prefix", prefix) if "slot" in line}))
                for value in "", "rival", "first":
                    v.ask((day + 3) % 5, slots + unused, value)
            elif what == "cursor":
                resumed += lines(*watch, "--cursor-file", "cursor", "")
            elif what == "scan":
                scans.append(lines(*watch, ""))
            else:
                insist("backup", "--until-complete", "data.backup")
                backups.append(list(backed_up(Path("data.backup"))))
    expect_ready(c)
    for i in c.members:
        for day in range(12):
            v.ask(i, [f"day/{day}/{n}" for n in range(200)], "")
    c.kill(1, 2)
    os.environ["VERDICT_ENDPOINTS"] = address(0)
    for turn in range(20):
        v.ask((0, 3, 4)[turn % 3], [f"day/last/{turn}-{i}" for i in range(20)], "first")
        resumed += lines(*watch, "--cursor-file", "cursor", "")
    for name, kept in ("record.c", v.calls), ("record.w", resumed):
        Path(name).write_text("".join(json.dumps(line) + "\n" for line in kept))
    ledger = Ledger(v.calls, v.orders, [])
    ledger.judge_calls()
    ledger.judge_listings(listings)
    ledger.judge_stream("the feed", [resumed, *scans])
    ledger.judge_stream("a backup", backups)
    assert all(v.hidden.values()), f"no decision was hidden from some: {v.hidden}"
