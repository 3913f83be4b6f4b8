"""The scrub reads the kernel's cache and not the disk, so it never finds rot in a store that fits into memory.

One bit of a table flips on the device, beneath ext4. The scrub reads the whole table and finds nothing, since the cache still has what was
written, and each pass keeps it there. A restart finds nothing either. So rot piles up unseen until the machines reboot. With ROTTEN=cde,
three nodes each get one bad bit in a different slot, a whole pass apart, and after one loss of power no group decides again.

failures.md: a node mends damage once it meets it "in its background scan of the disk". store.md: "The scrub reads every table".
Cause: runs/check.go, Set.Scrub opens the table anew, but neither drops its cached pages (failstop.DropCached) nor uses O_DIRECT.

CONTROL=1 evicts the table from the cache after the flip, as in a store that is larger than memory. The scrub then finds the bit."""
import glob, os, sys, time
from cluster import say
from storelib import Disks, decide, until
import mmap
N, ROTTEN, val = "abcde", os.environ.get("ROTTEN", "e"), lambda i: b"<value %d>" % i + b"." * 1000
def bytes_read(n):
    """By the node's calls, and from devices on its behalf."""
    io = dict(l.split(": ") for l in open("/proc/%d/io" % c.procs[n].pid))
    return int(io["rchar"]), int(io["read_bytes"])
with Disks(21400, fs="ext4", mib=512) as c:
    c.start(N); c.ready(N)
    if not all(decide(c, "a", [("s/%d" % i, val(i)) for i in range(k, k + 500)]) for k in range(0, 5000, 500)): sys.exit(2)
    time.sleep(1); c.stop(N); c.start(N); c.ready(N); time.sleep(10)  # a clean stop makes a table, and a scrub follows the start
    missed = []
    for i, n in enumerate(ROTTEN):
        path = max(glob.glob(c.store(n) + "/*.sst"), key=os.path.getsize); table = open(path, "rb").read()
        at = table.index(val(i)) + 20; block = table[at // 4096 * 4096:][:4096]
        with open(c.image(n), "r+b") as f, mmap.mmap(f.fileno(), 0) as device:
            if (found := device.find(block)) < 0: say("set-up failed: no such block"); sys.exit(2)
            device[found + at % 4096] ^= 1
        if os.environ.get("CONTROL"):
            with open(path) as f: os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        say("one bit has flipped on the device of %s, in a table of %d KiB" % (n, len(table) >> 10)); before = bytes_read(n)
        if until(85, lambda: c.lines(n, "setting damaged files aside"), 1): say("the scrub has found it"); time.sleep(1); c.ready(N); continue
        missed.append(n)
        say("85 s later, %s has found nothing. It has read %d KiB, and only %d KiB from its device" % (n, *[a - b >> 10 for a, b in zip(bytes_read(n), before)]))
    c.kill(N); [c.fail_disk(n) for n in N]; [c.remount(n) for n in N]; c.start(N); time.sleep(8)
    say("after a loss of power, the damage shows on", [n for n in missed if c.lines(n, "setting damaged files aside")])
    if not until(30, lambda: c.is_ready(N)): say("and a slot that is sound on all five disks gets", *c.get("a", "s/99"), "and a new one", c.put("a", "new", b"x")[0])
    sys.exit(1 if missed else 0)
