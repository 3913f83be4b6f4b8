"""
A node is given --audit-log in its data directory, one of the few places to which the shipped unit may write. That works until its disk is replaced.
The same `serve` line then fails at every start, also if the operator empties the directory again: the node refuses the file that it has just made itself.

Promise: "The `serve` line is the same for the first start, a restart, and a start on an empty or old DIR".
Cause: serve creates the audit log before the store looks at the directory, and datadir.Survey takes that file for somebody else's.

With CONTROL=1 the audit log is elsewhere. A node that refuses such a path at once behaves too.
"""
import os, shutil, sys
from cluster import load, say
from incidentslib import CONTROL, Site, within

with Site(9960) as c:
    flags = ["--audit-log", (c.dir if CONTROL else c.data("a")) + "/audit.json"]
    c.start("abcde"); c.ready("abcde"); load(c, "a", 100)
    c.stop("a"); c.start("a", flags=flags)
    if not within(10, lambda: c.is_ready("abcde")): say("a refuses that path at once"); sys.exit(2 if CONTROL else 0)
    for attempt in 1, 2:
        c.kill("a"); shutil.rmtree(c.data("a")); os.mkdir(c.data("a")); c.start("a", flags=flags)
        if within(8, lambda: c.is_ready("abcde")): say("a has caught up on its empty disk"); sys.exit(0)
        say("on an empty disk a exits", c.procs["a"].poll(), c.log("a").splitlines()[-1])
    sys.exit(1)
