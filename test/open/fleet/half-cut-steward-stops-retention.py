"""
One node that is cut off from some others keeps a retention rule from retiring anything in groups that are whole, and the status shows the rule on time.

Promises: a name that is too old gets 410; a node cut off from some is survived; retention.md ("status says when a rule is late").
Cause: books/retention.go, retain. The steward in the first seat leads for as long as it reaches the other stewards, and tells them so even if its
steps fail. Unlike an order in trouble, a step is never taken over. The status shows the agreed watermark, not the one that was carried out.

Ten nodes. CONTROL=1 cuts off the steward in the last seat instead.
"""
import re, time
from auditlib import CONTROL, Site, main, say
def body():
    with Site("abcdefghij", init=["--groups", "10"]) as c:
        control = re.findall(r'"(\w+)', re.search(r"(?m)^ +0: \[(.*)\]", open(c.path("cluster.yaml")).read()).group(1))
        c.must("retention", "set", "--yes", "u/", "5s"); time.sleep(3)
        victim, at = control[-1 if CONTROL else 0], control[2]
        c.drop([p for n in c.names if n not in control for p in ((victim, n), (n, victim))])
        ms = int(time.time() * 1000); name = lambda i: "u/%08x-%04x-7000-8000-%012x" % (ms >> 16, ms & 0xffff, i)
        c.fill([name(i) for i in range(100)], n=at); say("100 slots are dated", time.strftime("%FT%TZ", time.gmtime(ms / 1000))); time.sleep(50)
        kept = sum(c.get(at, name(i))[0] == 200 for i in range(100)); won = sum(c.put(at, name(i), "late")[0] == 201 for i in range(100, 200))
        r = c.cli("status", at=[at]); say("status exits", r.returncode, [l for l in r.stdout.splitlines() if "retention" in l or "well" in l])
        say("50 s later, under a rule of 5 s, %d are kept, and %d of 100 new proposals with that date win" % (kept, won))
        return int(kept + won > 0)
main(body)
