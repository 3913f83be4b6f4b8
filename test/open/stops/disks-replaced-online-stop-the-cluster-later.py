"""
The disks of three running nodes are replaced beneath their file systems, one at a time, with `btrfs replace`. The nodes go on voting on the new disks,
and `verdict status` says that all is well. At the next restart of all five, whenever that comes, the three take their own current data for copies.
The cluster then refuses for good: `vouch` does nothing, and only a recovery under a new id is left.

Promises: all five killed go on "when any three have started again"; "A restart, a reboot ... are not copies" (failures.md); promise 4.
Cause: evidence.Identity records the disks' serial numbers only when the store opens, so it never learns that it has been running on the new ones.

With CONTROL=1 no disk is replaced.
"""
import os, re, sys, time
from cluster import load, say
from incidentslib import CONTROL, Site, failed, read_back, sh, supervised_until_well, within

with Site(10000) as c:
    old = {n: c.disk("old-" + n) for n in "abc"}
    for n, device in old.items(): sh("mkfs.btrfs", "-q", device); c.mount(device, c.data(n))
    c.start("abcde"); c.ready("abcde"); load(c, "abcde", 2000)
    for n, device in old.items():
        if not CONTROL: sh("btrfs", "replace", "start", "-B", device, c.disk("new-" + n), c.data(n))
        if not supervised_until_well(c): failed("not well after a replacement")
    load(c, "abcde", 60000)  # past a checkpoint
    time.sleep(int(os.environ.get("WAIT", 30))); load(c, "abcde", 61000)
    say("status says:", c.run("status").stdout.splitlines()[0])
    c.kill("abcde") if os.environ.get("KILL") else c.stop("abcde")
    c.start("abcde")
    if within(20, lambda: c.is_ready("abcde")): say("the cluster goes on"); sys.exit(1 if any(read_back(c, "a", 61000)) else 0)
    say("a logs:", re.findall("evidence=.*", c.log("a"))[-1])
    say("vouch:", [c.run("node", "vouch", "--yes", "--endpoints", c.addr(n)).returncode for n in "abc"]); time.sleep(5)
    status, body = c.put("d", "new", b"x")
    say("STOPPED: a proposal gets", status, body[:260]); sys.exit(1)
