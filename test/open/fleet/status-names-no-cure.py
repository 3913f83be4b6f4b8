"""
Groups have stopped until an operator acts, and the status gives no cure: it says that "the others are catching up", or that "this node's replica is retired".

In a cluster of three, a node is being replaced. Just after the new holder's claim, the power fails. All four machines return, the new one with an empty disk.
That needs a `vouch`, as the 503 of another node says. But the status quotes the old holder, whose replica is retired.

Broken: docs/operating.md, "the status says how to cure each stopped group"; docs/members.md, "If the control group stops ... the status says how to cure it".

Cause: admin/overview.go, assessment.group takes the first replica's Trouble unless one is InDoubt. A retired replica pulls from nobody (copying.go: tick), so its census is empty or old.

CONTROL=1 replaces the node of the last seat, so that another replica comes first.
"""
import time
from fleetlib import SetupError, main, wait_for
from memberslib import CONTROL, Members, say

def scene():
    for attempt in range(6):
        with Members([""] * 3, groups=20) as f:
            first = list(f.nodes.values()); old, new = first[-1 if CONTROL else 0], f.new("")
            f.fill(1000); f.must("node", "replace", "--detach", old.name, new.spec); f.fetch_map(); f.start([new])
            if wait_for(lambda: '"retired"' in f.http(old, "GET", "/v1/status")[1], 6, .002) is None: continue
            time.sleep(.02); f.power_off(f.up()); f.wipe(new); f.start(first + [new]); time.sleep(12)
            view = f.status()
            stopped = [g for g in view["groups"] if g["health"] == "stopped" and any(r["state"] == "retired" for r in g["replicas"])]
            if not stopped: say("the moment was missed; once more"); continue
            say("/readyz of n1 says:", f.http(first[1], "GET", "/readyz")[1].strip())
            useless = {g["trouble"] for g in stopped if "verdict " not in g["trouble"]}
            return not useless, f"WRONG: for {len(stopped)} stopped groups the status says {useless}" if useless else "the status names a cure"
    raise SetupError("the moment after a claim was never met")
main(scene)
