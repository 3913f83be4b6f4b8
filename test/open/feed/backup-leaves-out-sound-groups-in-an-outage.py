"""
Three of ten nodes are down, so a few groups have no majority, and the rest go on deciding. A running backup then leaves out
some decisions of the SOUND groups, for as long as the outage lasts. If those three disks never return, the folder never gets them.
VARIANT=restart kills the backup for 5 s in the outage: it then lacks all that the sound groups decided meanwhile.

docs/backup.md: "While any group has no majority, the other groups' decisions are still written, but the folder's time stands still."
Cause: the Go client leaves a node whose feed is waiting (client/watch.go, feedPatience). What is decided between two connections
comes only with the catch-up, and catchUp.cover (internal/node/feed/catchup.go) takes the groups in order, and stays at the first
stopped one. So no later group is caught up.

CONTROL=1 takes down only two nodes.
"""
import gzip, json, os, random, signal, time
from toolslib import CONTROL, Site, main, need, say, segments, wait_for

def scene():
    with Site(9100, names="abcdefghij", groups=40) as c:
        c.up().fill(1000)
        backup = c.spawn("backup", "folder", log="backup.log")
        need(wait_for(lambda: "Caught up" in c.log("backup"), 30), "the backup did not catch up")
        places = {slot: json.loads(c.http("a", "GET", "/v1/inspect?slot=" + slot)[1]) for slot in ("x/%d" % i for i in range(5000))}
        holders = lambda slot: [r["node"] for r in places[slot]["replicas"]]
        down = holders(next(slot for slot in places if places[slot]["group"] == 3))[:2 if CONTROL else 3]
        sound = [slot for slot in places if len(set(holders(slot)) & set(down)) < 3]
        c.stop(down, signal.SIGKILL)
        restart, began, won = os.environ.get("VARIANT") == "restart", time.time(), []
        for slot in sound:
            if c.put(random.choice(list(c.procs)), slot, "alice")[0] == 201: won.append(slot)
            time.sleep(0.008)
            if restart and time.time() - began > 3: backup.kill()
            if restart and time.time() - began > 8: restart, backup = False, c.spawn("backup", "folder", log="backup.log")
            if time.time() - began > 25: break
        def missing():
            have = {json.loads(line).get("slot") for _, _, name in segments(c.path("folder")) for line in gzip.open(c.path("folder", name))}
            return [slot for slot in won if slot not in have]
        wait_for(lambda: not missing(), 30, 1)
        need(backup.poll() is None and len(won) > 200, "the backup has ended, or few slots were won")
        say("with %s down, %d slots of sound groups were won" % (", ".join(down), len(won)))
        if lacking := missing():
            say("WRONG: 30 s after the last of them, the folder lacks %d, such as %s" % (len(lacking), lacking[0]))
            c.start(down)
            say("once the nodes are back, it", "gets them" if wait_for(lambda: not missing(), 30, 1) else "STILL lacks some")
            return 1

main(scene)
