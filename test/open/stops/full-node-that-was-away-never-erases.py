"""A full node that is away during 'verdict retire' never erases those records, and so never votes again.

The disks fill, and an operator retires the old slots to make room, while one node is being restarted. The command exits 0, and the others
go on. The loan that lets a full node store the marker is sent only while the command runs (node/books/orders.go, Carry). The node that
returns is full, so it drops every page (node/host/message.go, admit), and pages are the only way left for the marker to reach it.
It keeps the values, with verdict_store_erasing at 0. Running the command again cures that, but nothing says so.

retention.md: "A node that was away erases them when it has returned". CONTROL=1 starts the node before the command."""
import json, os, sys, time
from cluster import say
from storelib import Disks, decide, sh, until
N, SECRET = "abcde", b"card 4111-1111-1111-1111"
with Disks(21700, fs="tmpfs", mib=200) as c:
    c.start(N); c.ready(N)
    if not all(decide(c, "a", [("old/%d/%d" % (k, i), SECRET.ljust(16000)) for i in range(50)]) for k in range(60)): sys.exit(2)
    time.sleep(2); c.stop(N); c.start(N); c.ready(N)
    for n in N: sh("fallocate", "-l", "%dM" % (c.free(n) - 48), c.disk(n) + "/other-files")  # just into the reserve, a quarter of the disk
    if not until(10, lambda: not any(map(c.is_ready, N))): say("set-up failed: not full"); sys.exit(2)
    c.stop("e")
    if os.environ.get("CONTROL"): c.start("e"); time.sleep(3)
    if c.admin("retire", "--yes", "old/").returncode or not until(30, lambda: c.is_ready("abcd")): say("set-up failed: not retired"); sys.exit(2)
    if not os.environ.get("CONTROL"): c.start("e")
    if until(125, lambda: c.is_ready("e") and not c.holding("e", SECRET), 2): say("e has erased, and votes"); sys.exit(0)
    say("125 s after its return, e has %d MiB free, and the others %d. Its verdict_store_erasing is %d, and %d of its files hold the values. It says:" % (
        c.free("e"), c.free("a"), c.metric("e", "verdict_store_erasing"), len(c.holding("e", SECRET))), json.loads(c.http("e", "GET", "/readyz")[1] or "{}").get("detail"))
    c.admin("retire", "--yes", "old/"); say("after the same command again, e is ready:", until(20, lambda: c.is_ready("e")))
    sys.exit(1)
