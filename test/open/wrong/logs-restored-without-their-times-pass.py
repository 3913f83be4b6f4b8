"""
Three nodes are backed up, decide a slot while two are stopped, and lose power seconds later. Their files are put back in place.
They pass for the originals, and with all five up the slot gets a second winner. That breaks promise 1, and release 0.2.0 does so too.

Cause: the loss of power takes the progress file, which is not synced, back to the backup's. Only the times of the logs can then show
the restore (evidence/touched.go). cp without -p leaves them as a commit would, and chown -R hides them.
HOW=rsync uses rsync and then chown -R. CONTROL=1 restores nothing.
"""
import fcntl, glob, os, re, signal, struct, time
from corelib import CONTROL, Machines, SetupError, main, say, sh, wait_for

TOOL = {"cp": "cp $0/*.log $0/MANIFEST $1/", "rsync": "rsync -a -c --inplace --delete $0/ $1/ && chown -R 0 $1"}[os.environ.get("HOW", "cp")]
def scene():
    with Machines(images=400) as c:
        c.found(); c.put("a", "before", "x"); c.stop("de", signal.SIGTERM); time.sleep(2)
        store = {n: glob.glob(c.path(n, "disk/data/store-v*"))[0] for n in "abc"}
        for n in store: sh("sync", "-f", store[n]); sh("cp", "-a", store[n], c.path(n, "backup"))
        time.sleep(1); say("alice gets", first := c.put("a", "pay", "alice", "k1")); time.sleep(0.4)
        if first[0] != 201: raise SetupError(first)
        c.stop("abc")
        for n in store: fd = os.open(c.path(n, "disk"), os.O_RDONLY); fcntl.ioctl(fd, 0x8004587d, struct.pack("I", 2)); os.close(fd)
        for n in store:
            c.unmount(n); c.mount(n); c.boot(n)
            if not CONTROL: sh("sh", "-c", TOOL, c.path(n, "backup"), store[n])
        c.start("abcde"); wait_for(lambda: c.is_ready("abcde"), 15)
        say(re.findall("evidence=.*", c.log("a"))[-1]); say("bob gets", second := c.put("d", "pay", "bob", "k2"))
        return second[0] == 201
main(scene)
