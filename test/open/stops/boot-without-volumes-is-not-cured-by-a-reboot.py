"""
Three of five machines boot without their data volumes, and their nodes start on empty directories. They refuse to vote, as they should. The operator
mends the mounts and reboots them. All five now run on their own, whole disks, and no empty one has ever voted. But the groups have stopped for good:
vouch does nothing, and only a recovery under a new cluster id is left.

That breaks docs/failures.md, on "three or more were started with a mistyped --data, or without their volumes": a recovery is needed "while their rollback
counters last", but "After a reboot that ends the counters, they count as rebooted." Five nodes that are up and have only rebooted go on unaided.

Cause: an empty disk claims a new incarnation at its start, and again when it hears of the real one (replica/fence.go, claimsAtStart and adopt), though it
cannot catch up. The other two store those claims. The real disks hear of them, and take themselves for behind (replica/succession.go, learn).

Exit 0: it behaves, or the page no longer says so. 1: the defect shows. 2: set-up failed.
CONTROL=1 boots them with their volumes both times.
"""
import os, re, signal, time
from corelib import CONTROL, Machines, SetupError, main, say, sh, wait_for

def scene():
    page = os.path.join(os.environ.get("VERDICT_SOURCE", ""), "docs", "failures.md")
    if os.path.exists(page) and "they count as rebooted" not in " ".join(open(page).read().split()): say("the page no longer promises that"); return False
    with Machines() as c:
        c.found()
        if c.put("a", "slot", "x", "key")[0] != 201: raise SetupError("no decision")
        c.stop("abc"); c.boot("abc")
        unmounted = "" if CONTROL else "abc"
        for n in unmounted: sh("mount", "-t", "tmpfs", "-o", "mode=700", "none", c.path(n, "disk", "data"))  # an empty directory in the volume's place
        try: c.start("abc"); time.sleep(3); c.stop("abc", signal.SIGTERM)
        finally:
            for n in unmounted: sh("umount", "-l", c.path(n, "disk", "data"))
        c.boot("abc"); c.start("abc")
        if wait_for(lambda: c.is_ready(c.names), 15) is not None: say("the cluster goes on"); return False
        say("a found:", *re.findall(r"evidence=.*", c.log("a"))[-1:])
        for n in "abc": say(c.cli("node", "vouch", "--yes", at=n)[1].splitlines()[0])
        time.sleep(5)
        say("WRONG: all five run on their own disks, and a new proposal gets", *c.put("d", "new", "x"))
        return True
main(scene)
