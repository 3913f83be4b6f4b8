"""
A consumer that takes the feed in pages through a round-robin balancer never gets past a backlog. Every page is 200 with the same
15 MiB of decisions, a cursor that has not moved, and no "waiting". The rest of the backlog is never given. So it is for a consumer
that keeps to one node, but takes over 10 s to handle a page (SLOW=1).

docs/feed.md: "Pages are for clients and balancers that want whole answers", "A cursor works at any node", and
"Anywhere else the first page repeats some decisions".
Cause: feed.catchUp.cover moves the cursor only after a whole survey of eight groups, and watch.page.full cuts a first page at 15 MiB or 1.5 s.

It behaves if the pages come to "complete" with every decision. CONTROL=1 keeps to one node, and asks again at once.
"""
import json, os, time
from bookslib import CONTROL, CutFleet, say
from fleetlib import SetupError, main
E = os.environ.get
SLOW, GROUPS, COUNT, SIZE = E("SLOW") == "1", int(E("GROUPS_", 16)), int(E("COUNT", 50000)), int(E("SIZE", 1000))

def scene():
    with CutFleet(3, 1, GROUPS) as f:
        def page(node, cursor):
            code, body = f.http(node, "POST", "/v1/watch?prefix=pay/&wait=5s", cursor, timeout=30)
            if code != 200: raise SetupError(f"{code} {body}")
            return json.loads(body)
        got = {"cursor": ""}
        while "complete" not in got: got = page(f.up()[0], got["cursor"])
        for first in range(0, COUNT, 20000):
            if not all(f.batches([{"propose": {"slot": f"pay/{i}", "value": "x" * SIZE}} for i in range(first, min(COUNT, first + 20000))])): raise SetupError("not decided")
        say(f"the consumer was up to date, and has missed {COUNT} decisions since")
        time.sleep(11)
        given, idle = set(), 0
        for turn in range(2000):
            was, before = got["cursor"].split(".")[0], len(given)
            got = page(f.up()[0 if CONTROL or SLOW else turn % 3], got["cursor"])
            given.update(e["slot"] for e in got["events"])
            moved = got["cursor"].split(".")[0] != was
            if not CONTROL: say(f"page {turn}: {len(got['events'])} events, {len(given) - before} new; cursor moved: {moved}; waiting: {got.get('waiting')}")
            if "complete" in got: return len(given) == COUNT, f"complete, with {len(given)} decisions in {turn + 1} pages"
            idle = 0 if moved or len(given) > before else idle + 1
            if idle == (4 if SLOW else 15): return False, f"WRONG: the last {idle} pages brought nothing new, and {COUNT - len(given)} decisions were never given"
            time.sleep(11 if SLOW and not CONTROL else 0)
        raise SetupError("no end")

main(scene)
