"""
Nodes a, b and c have moved to new machines, one at a time. Their old machines are switched on by mistake, and are turned away, as they should be.
Then d's links to the three successors break for three seconds. The successors stay up, and in reach of each other and of e. But d now takes the old machines' dials.
Each claims its seats anew, and so fences its successor. Three sound disks then count as old ones: the groups have stopped for good, also after
the old machines are switched off. Only a recovery under a new cluster id is left.

That breaks docs/failures.md: "So an old machine that is switched on by mistake changes nothing, as long as its successor is up and in reach."

Cause: peer/handshake.go, linkedToNamesake, turns a second process away only while this one node has a connection with the first. After any break the first to dial
gets the link, wherever it is. A replica that hears of a later incarnation then claims at once, with one link and no majority (replica/fence.go, adopt).
CONTROL=1 leaves the old machines off. EVEN=1 cuts d and e from old and new machines alike, and mends all links at one instant.
That is a race, which about one cut in thirty loses, so it makes 25 cuts.
"""
import os, signal, time
from corelib import CONTROL, Machines, both, main, say, wait_for
import random

MOVED, EVEN = "abc", os.environ.get("EVEN")
def switch_on_old_machines(c):
    for i, n in enumerate(MOVED):
        successor, c.extra[n] = c.procs[n], ["--listen", "127.0.0.1:%d" % (9500 + 2 * i), "--peer-listen", "127.0.0.1:%d" % (9501 + 2 * i)]
        c.start(n, group=None if EVEN else 6999); c.procs["old-" + n], c.procs[n] = c.procs[n], successor

def scene():
    with Machines(groups=200) as c:
        c.found()
        for n in MOVED: c.stop(n, signal.SIGTERM); c.boot(n); c.start(n, "new-" + n); c.ready(); time.sleep(1)
        for round in range(1, 26 if EVEN else 9):
            if not CONTROL: switch_on_old_machines(c)
            time.sleep(0.7 + random.random() / 4); c.ready()
            c.cut(both("de", c.names) if EVEN else both("d", MOVED)); time.sleep(1.5 + random.random() if EVEN else 3)
            if c.put("a", "slot/%d" % round, "x")[0] != 201: say("no decision during the cut")
            c.cut(); time.sleep(1.2); c.stop(["old-" + n for n in MOVED])
            if wait_for(lambda: c.is_ready(c.names), 20) is None:
                say("WRONG: after cut %d, and 20 s after the old machines were stopped:" % round, c.cli("status", at="e")[1].splitlines()[0])
                say(c.http("e", "GET", "/readyz")[1])
                return True
        say("the cluster goes on, after %d cuts" % round)
main(scene)
