"""
A node's data is on a file system that reports a size of 0, as a tmpfs without a limit, ramfs and some FUSE mounts do. The node says that
the disk is full, and never votes, though every write would succeed.

docs/failures.md: a node on an empty disk catches up unaided.
Cause: Dir.CheckRoom (internal/store/datadir/room.go) takes 0 bytes free of 0 for full. Store.planCheckpoint knows that case.

It behaves if the node becomes ready. CONTROL=1 gives the tmpfs a size.
"""
import subprocess
from leadslib import CONTROL, Site, main, say, wait_for

def scene():
    with Site(9100, names="abc") as c:
        c.up().stop("a"); c.wipe("a")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g" if CONTROL else "size=0", "none", c.data("a")], check=True)
        try:
            c.start("a")
            if wait_for(lambda: c.is_ready("a"), 20): return 0
            say("WRONG:", c.log("a").splitlines()[-1])
            return 1
        finally: c.stop(); subprocess.run(["umount", c.data("a")])

main(scene)
