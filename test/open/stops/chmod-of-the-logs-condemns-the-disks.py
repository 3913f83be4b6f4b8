"""
The five nodes are killed. A job on every machine runs `find DIR -name '*.log' -exec chmod go-w {} +`, or the same with chown, as scripts that harden machines do.
It changes no byte, and no mode or owner. The nodes start again. Each now says "it is a copy: its logs have been
written over", so the cluster has stopped for good: vouch does nothing, and only a recovery under a new cluster id is left.

That breaks docs/failures.md: "All five processes are killed | [it goes on] When any three have started again".

Cause: evidence/touched.go, logsWereRestored, takes a log for restored if its time of change is not its time of modification, unless
its mode or owner differs, or SEAL-N was touched too. A chmod or chown that changes nothing moves the time of change all the same.
CONTROL=1 leaves the chmod out. CHOWN=1 uses chown.
"""
import os, re, time
from corelib import CONTROL, Machines, SetupError, main, say, sh, wait_for

def scene():
    with Machines() as c:
        c.found()
        if c.put("a", "before", "x", "key")[0] != 201: raise SetupError("no decision")
        command = ["chown", str(os.getuid())] if os.environ.get("CHOWN") else ["chmod", "go-w"]
        time.sleep(1); c.stop(c.names)
        for n in "" if CONTROL else c.names: sh("find", c.path(n, "disk", "data"), "-name", "*.log", "-exec", *command, "{}", "+")
        c.start(c.names)
        if wait_for(lambda: c.is_ready(c.names), 15) is not None and c.get("a", "before") == (200, "x"):
            say("the cluster goes on"); return False
        say(*re.findall(r"evidence=.*", c.log("a"))[-1:])
        for n in c.names: say(c.cli("node", "vouch", "--yes", at=n)[1].splitlines()[0])
        time.sleep(5)
        say("WRONG: all five run on their own disks, and a decided slot gets", *c.get("a", "before"))
        return True
os.umask(0o022)
main(scene)
