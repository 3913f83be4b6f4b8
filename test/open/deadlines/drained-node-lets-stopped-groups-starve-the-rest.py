"""
Four nodes of two cores, so groups of three. Node d is drained for a reboot, and then c dies. Half of the groups have lost their majority; the other half
still have a and b. At 3,000 proposals a second of 4 KiB at node a, many of those for the sound groups now get 429, for as long as d stays drained.
If d is killed in place of being drained, the same groups stop, and every proposal for the sound ones is answered.

That breaks promise 4, "Whenever a group's majority is up and connected for five seconds, every pending proposal is answered within two seconds".

Cause: in a group of three, or with --sync-rollback-counter or --trust-disk, a drain only calls Replica.Pause, and the replica's pages go on saying that it votes.
host/asks.go, group.reachesMajority, does not ask IsDrained. So a stopped group refuses nothing at once, and each of its calls holds places for 1.5 s.
journal/bug-hung-groups-took-every-place.md mended the same for hung disks only.
CONTROL=1 kills d. RATE and BYTES change the load.
"""
import os, time
from corelib import CONTROL, Machines, SetupError, main, now, say
import collections, threading

RATE, BYTES = int(os.environ.get("RATE", 3000)), int(os.environ.get("BYTES", 4096))
def scene():
    with Machines("abcd", groups=200, init=["--heal-after", "1h"]) as c:
        c.env["GOMAXPROCS"] = "2"
        c.found()
        slots = ["s/%d" % i for i in range(8 * RATE)]
        c.stop("cd"); time.sleep(2)  # with both down, a read shows whose group is sound
        sound = set()
        for first in range(0, len(slots), 500):
            part = slots[first:first + 500]
            sound.update(s for s, r in zip(part, c.batch("a", [{"read": {"slot": s}} for s in part])) if "read" in r)
        c.start("cd"); c.ready(); time.sleep(2)
        if CONTROL: c.stop("d")
        elif (drained := c.cli("node", "drain", "d"))[0] != 0: raise SetupError(drained)
        c.stop("c"); time.sleep(6)
        got, threads, began = collections.Counter(), [], now()
        def send(n, part):
            for s, r in zip(part, c.batch(n, [{"propose": {"slot": s, "value": "v" * BYTES}} for s in part])):
                if s in sound: got["answered" if "propose" in r else "refused with %s" % next(iter(r.values()), {}).get("status")] += 1
        for first in range(0, len(slots), 30):
            time.sleep(max(0, began + first / RATE - now()))
            threads.append(threading.Thread(target=send, args=("a", slots[first:first + 30]))); threads[-1].start()
        [t.join() for t in threads]
        say("of %d proposals, %d were for groups that have a majority: %s" % (len(slots), len(sound), dict(got)))
        return got["answered"] < 0.97 * len(sound)
main(scene)
