"""
In the middle of a `node apply` one zone holds three of a group's five seats, though no zone does before or after. The loss of that zone then stops groups.

Eight nodes in three zones (3 + 3 + 2) are swapped for eight new ones in the same zones. The new machines are started one zone at a time.
Once those of the first zone have their seats, that zone loses power. Groups stop, with two whole zones up. Neither `--dry-run` nor the status had warned.

Broken: docs/regions.md, "No zone holds a majority of a group, where that can be avoided", and "When a region is lost ... nothing needs doing";
docs/members.md, "A plan first keeps the zones of each group apart, and then evens out the load".

Cause: topology/planner.go, vacate and best judge a zone's seats by the final target alone (crowd). So one seat of a group enters a zone while another is to leave it,
and the moves end in any order. suitsZone guards against just that, but only at the time of a move that is made for the load; and moves.Group.Due grants whichever learner is ready.

CONTROL=1 swaps the same machines with one `node replace` each.
"""
import collections, time
from fleetlib import main
from memberslib import CONTROL, Members, say

def scene():
    with Members([("east", "west", "north")[i % 3] for i in range(8)], groups=200) as f:
        old = list(f.nodes.values()); new = [f.new(n.zone) for n in old]
        if CONTROL:
            for was, n in zip(old, new): f.must("node", "replace", "--detach", was.name, n.spec)
        else:
            with open(f.path("list"), "w") as file: file.write("\n".join(n.spec for n in new))
            say("dry run:", f.cli("node", "apply", "--dry-run", f.path("list"))[1:])
            f.must("node", "apply", "--detach", f.path("list"))
        f.fetch_map()
        first = [n for n in new if n.zone == "east"]; f.start(first)
        f.wait_ready(first, 15); time.sleep(2)
        most = collections.Counter(sum(f.nodes[name].zone == "east" for name in row) for row in f.placement())
        say("groups by the seats that east holds:", dict(most))
        f.kill(f.zone("east")); time.sleep(7)
        results = f.batch([{"propose": {"slot": f"payment/{i}", "value": "capture"}} for i in range(500)], 3)
        say(f.status()["summary"])
        return None not in results, f"with only zone east down for 7 s, {results.count(None)} of 500 proposals were refused"
main(scene)
