"""
e is being replaced by f, which dies just after its grant. Then d dies too, and is replaced by g. g copies everything, and three replicas vote
beside e. But g is never granted d's seat, so `verdict node replace d g` does not end, and the group stays a replica short.

docs/members.md: "Another node dies meanwhile: It can be removed or replaced at once"; "Each command waits only for the seats that concern it."
Cause: moves.Group.Due grants no seat while another is moving, though that one's new holder is dead, unless the group has no majority without it.

It behaves if the second replacement ends within 30 s. CONTROL=1 kills f before its grant.
"""
import signal
from leadslib import CONTROL, Site, granted, layout, main, need, replica, say, show, slow_flushes, wait_for

def scene():
    with Site(9100, groups=1, init=["--heal-after", "5s"]) as c:
        def replace(old, new):
            c.must("node", "replace", "--detach", old, "%s=%s" % (new, c.addr(new)), at="a")
            open(c.path(new + ".yaml"), "w").write(c.must("node", "map", at="a").stdout)
            c.start([new], file=new + ".yaml")
        c.up().fill(100)
        replace("e", "f"); slow_flushes(c, "f", 150)
        need(wait_for(lambda: replica(c, "f") if CONTROL else granted(c) == "f", 40, .005), "no grant")
        c.stop("fd", signal.SIGKILL)
        replace("d", "g")
        command = c.spawn("node", "replace", "d", "g=" + c.addr("g"), at="a")
        ended = wait_for(lambda: command.poll() == 0, 30)
        say("WRONG: after 30 s the command still waits." * (not ended), open(c.path("spawned.log")).read()[-500:], layout(c))
        if not ended: say("status:", show(c.run("status", at="a")))
        return int(not ended)

main(scene)
