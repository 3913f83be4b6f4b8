"""
The control group decides some eight versions of the map a second, for as long as one node is down, and the seats of a `home set` never move.

Four nodes in four zones, with groups of three. One node is down. A rule is set for its zone, and another for a zone that is up. Every plan drops the live node's learners, and enrols them again
for the same seats in a new term, so they start afresh each time. Each version is a slot that is kept for ever, and a write of the whole map at every node.
By the code, it lasts until that node is back or is healed.

Broken: docs/members.md, "Two different changes are asked for at once: both go on"; topology/planner.go, "plans cannot undo each other, and every change comes to an end".

Cause: members/steward.go, unblock keeps a Drop if the next plan enrols that node anywhere, even for the very seat that was dropped. And planner.go: seatHomeZone chooses with `optional`,
which does not ask canCopy, so it picks the same blocked seat again.

CONTROL=1 leaves the node up.
"""
import time
from fleetlib import main
from memberslib import CONTROL, Members

def scene():
    with Members(["z0", "z1", "z2", "z3"], groups=200) as f:
        if not CONTROL: f.kill(f.named("n0")); time.sleep(2)
        f.must("home", "set", "--detach", "a/=z0"); f.must("home", "set", "--detach", "b/=z2")
        time.sleep(12); before = f.map(); time.sleep(15); after = f.map()
        versions = after["version"] - before["version"]
        futile = versions > 20 and before["placement"] == after["placement"]
        return not futile, "WRONG: " * futile + f"{versions} versions of the map in 15 s" + ", and no seat moved" * futile
main(scene)
