"""
A dead node is never healed, though a spare is up and free, because an earlier spare that died while it copied still "covers" for it.

Five nodes and a spare. A node dies. The spare begins to take its seats, and dies too before it has any. The operator adds another spare.
Healing never uses it, and the status says for ever that no node is free. Every group stays a replica short.

Broken: docs/members.md, "A spare ... takes those of a dead node", "A spare that dies is marked away like any node", and the meaning of `stuck`.

Cause: topology/healing.go, spareFor gives a node a further spare only if those that cover for it are full, not if they are away. The dead spare could get a cover
of its own, but once its learners are dropped it has no groups, so it is not overdue again (members/healer.go: judge), and spareFor would refuse it too.

CONTROL=1 kills the first spare before the node, so that it never covers.
"""
from fleetlib import SetupError, main, wait_for
from memberslib import CONTROL, Members, say, seats

def scene():
    with Members([""] * 5, spares=[""], groups=12, heal_after="3s") as f:
        dead, first = f.named("n4", "n5")
        row = lambda n: next(r for r in f.map()["nodes"] if r["name"] == n.name)
        def until(what, test):
            if wait_for(test, 30, .02) is None: raise SetupError(what)
        f.fill(1000)
        if not CONTROL: f.kill([dead]); until("the spare was not called on", lambda: row(first).get("covers"))
        f.kill([first]); until("the spare was not marked as away", lambda: row(first).get("away"))
        if seats(f.map())[first.name]: raise SetupError("the spare had seats already")
        f.kill([dead])
        second = f.new(""); f.must("node", "add", "--spare", second.spec); f.fetch_map(); f.start([second])
        if f.wait_ready([second], 20) is None: raise SetupError("the second spare is not ready")
        took = wait_for(lambda: seats(f.map())[dead.name] == 0, 40, .5)
        say(row(dead), row(first), row(second), f.status()["healing"])
        return took is not None, "the dead node was healed" if took is not None else "WRONG: a spare has been up and free for 40 s, heal-after is 3 s, and the dead node has lost no seat"
main(scene)
