"""
Healing gives one zone three of five seats, and that stays for good though it could be undone. The status says "All is well". The loss of that zone then stops groups.

Seven nodes in three zones. The disk of a node in west is full for a while. Meanwhile a node in north dies and is healed, and some of its seats can only go to east.
The disk gets room again, and all is well. Nobody plans again, so east keeps its majorities.
RESTART=1 plays it without a full disk: the node of west is drained for a long reboot, and the nodes of the control group are restarted one by one before it is back.

Broken: docs/regions.md, "No zone holds a majority of a group, where that can be avoided", and "When a region is lost ... nothing needs doing".

Cause: members/steward.go plans again only if its flag `makeshift` is set and the healer signals `replan`. healing.go: publish signals when a clock's `down` changes,
and a full disk is down to the planner but not to the clocks. And the flag is only in memory, so a steward that has restarted, or is new, never plans again.

CONTROL=1 drains that node for a long reboot, and restarts nobody. The seats are then spread again.
"""
import os, time
from fleetlib import SetupError, main, wait_for
from memberslib import CONTROL, Members, moving, say, seats

RESTART = bool(os.environ.get("RESTART")) and not CONTROL
FULL = not RESTART and not CONTROL

def scene():
    with Members([("east", "west", "north")[i % 3] for i in range(7)], groups=30, heal_after="4s", own_disks=FULL) as f:
        crowded = lambda: sum(sum(f.nodes[name].zone == "east" for name in row) > 2 for row in f.placement())
        def until(what, test):
            if wait_for(test, 40, .3) is None: raise SetupError(what)
        absent, dead = f.zone("west")[-1], f.zone("north")[-1]
        f.fill(1000); f.wait_well(20)
        if FULL: f.room(absent, 1 << 20); until("the disk is not full", lambda: '"disk_full":true' in f.http(absent, "GET", "/v1/status")[1].replace(" ", ""))
        else: f.must("node", "drain", absent.name); f.power_off([absent])
        f.kill([dead]); until("the dead node was not healed", lambda: (m := f.map()) and seats(m)[dead.name] == 0 and not moving(m))
        say(f"{dead.name} is healed; east has a majority of {crowded()} groups"); time.sleep(3)
        for n in f.named(*f.placement()[0]) * RESTART:
            if n.process: f.stop([n]); f.start([n]); f.wait_ready([n], 20); time.sleep(1)
        f.room(absent) if FULL else f.start([absent])
        until("the cluster is not well", lambda: f.cli("status")[0] == 0)
        wait_for(lambda: not crowded() and not moving(f.map()), 40, 1)
        say(f"{absent.name} votes again; east has a majority of {crowded()} groups; the status says: {f.status()['summary']}")
        f.kill(f.zone("east")); time.sleep(7)
        results = f.batch([{"propose": {"slot": f"payment/{i}", "value": "capture"}} for i in range(500)], 3)
        return None not in results, f"with zone east down for 7 s, {results.count(None)} of 500 proposals were refused"
main(scene)
