"""A merge that cannot finish uses up a filling node's reserve, so that 'verdict retire' can never free the disk.

Clients fill the disks, and stop. Nothing else writes to them. A merge of checkpoints frees none of its inputs until its last table, since
each input is one file. But it is begun, and goes on, as long as its next table fits, and it ignores the reserve (runs/maintain.go,
step.fits). So it stops half-way with under 48 MiB free, or 96 if it is large, and keeps both copies for good. That is less than a commit needs even with the
loan for a retirement. The node can store no marker and never votes again, also after a restart. All replicas fill at the same moment.

store.md: "A merge writes one file at a time, and frees its inputs as it goes", and "`verdict retire` lets a full node use half of its
256 MiB reserve". The limit there is for room that clients' writes have taken; here the node's own merge has.

MIB sets the size of the disks. FLAT=1 MIB=2500 fills larger ones flat out, so that checkpoints grow and the same happens with the full reserve.
CONTROL=1 has disks that fill just after a merge has ended."""
import json, os, sys, time
from cluster import say
from storelib import Disks, decide, until
N, E = "abc", os.environ.get
with Disks(21600, N, fs="tmpfs", mib=740 if E("CONTROL") else int(E("MIB", 450))) as c:
    if E("FLAT"): c.wrap = {n: ["taskset", "-c", str(core)] for n, core in zip(N, sorted(os.sched_getaffinity(0)))}
    c.start(N); c.ready(N)
    if E("FLAT"):
        json.dump({"name": "large", "why": "to fill the disks", "seed": 1, "nodes": 3, "clients": 256,
            "phases": [{"seconds": 25, "value_bytes": {"60000": 1}, "names": ["{r}"]}]}, open(c.dir + "/large.json", "w"))
        c.cli("bench", "large.json", "--endpoints", ",".join(map(c.addr, N)), "--go-client", "--prefix", "old/")
    else:
        while decide(c, "a", [("old/" + os.urandom(8).hex(), b"x" * 16000) for _ in range(40)], 5): pass
    time.sleep(8); say("the disks are full, and the writers have stopped; MiB free:", [c.free(n) for n in N])
    for attempt in ["first", "second", "after a restart"]:
        if attempt == "after a restart": c.stop(N); c.start(N); time.sleep(3)
        r = c.admin("retire", "--yes", "--timeout", "10s", "old/")
        well = until(12, lambda: c.is_ready(N) and not any(c.metric(n, "verdict_store_erasing") for n in N))
        say("to retire every slot (%s) exits %d; MiB free: %s; ready: %s" % (attempt, r.returncode, [c.free(n) for n in N], [n for n in N if c.is_ready(n)]))
        if well and r.returncode == 0: sys.exit(0)
    say(*r.stderr.splitlines()[-2:-1] * r.returncode.__bool__(), "; a new slot gets", c.put("a", "new", b"x")[0])
    sys.exit(1)
