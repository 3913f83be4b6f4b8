"""
e is being replaced by f when two other nodes go down. a, b and e vote, and every call is answered. But f, which waits to copy a third replica, does
not count e's vote. It reports verdict_spare_voters -1 for as long as that lasts, which fires the critical alert VerdictGroupsStopped.

docs/operating.md: the metric is "negative once it has stopped", and its minimum is "how many more failures the weakest group can take".
Cause: Group.census (internal/node/diagnosis/trouble.go) skips its own seat while that is unclaimed, though the old holder votes there.

It behaves if no node's metric is negative. CONTROL=1 starts no f. With LATE=1 the two go down just after the grant.
"""
import os, signal, time
from leadslib import CONTROL, Site, granted, main, metric, need, say, slow_flushes, wait_for

def scene():
    with Site(9100, groups=1) as c:
        c.up().fill(100)
        c.must("node", "replace", "--detach", "e", "f=" + c.addr("f"))
        open(c.path("f.yaml"), "w").write(c.must("node", "map").stdout)
        if not CONTROL and os.environ.get("LATE"):
            c.start("f", file="f.yaml"); slow_flushes(c, "f", 150)
            need(wait_for(lambda: granted(c) == "f", 40, .005), "no grant")
        c.stop("cdf", signal.SIGKILL)
        if not CONTROL: c.start("f", file="f.yaml")
        least = []
        for i in range(4):
            time.sleep(6)
            need(c.put("a", "probe/%d" % i, "x")[0] == 201, "the group has stopped")
            spare = {n: metric(c, n, "verdict_spare_voters") for n in c.procs}
            least.append(min(v for v in spare.values() if v is not None))
            say("WRONG: " * (least[-1] < 0) + "a proposal wins; verdict_spare_voters is", spare)
        return int(max(least) < 0)

main(scene)
