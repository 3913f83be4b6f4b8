"""
`status --can-stop` and `node wait-to-stop` say yes for a node whose stop ends every group's majority.

Three nodes and a spare. The node that the operator's commands go to is cut off from its peers, and is healed: the spare takes its seats, and all is well.
Another node is stopped for an upgrade. Asked whether the spare can be stopped too, the cut-off node says "Yes: each of its groups can still lose another node",
since its old map gives the spare no seat. It has reached no other node to find that out. The spare is stopped, and every group stops.

Broken: `status --help`, exit 0 means that "each group has a majority without those nodes"; docs/operating.md, "the view is never stale".

Cause: admin/overview.go, Survey goes by the node's own map and never checks that it is the newest (as /readyz and `node map` do), and a node with no seat in it has CanStop by default.

CONTROL=1 asks a node that is not cut off.
"""
from fleetlib import SetupError, main, wait_for
from memberslib import CONTROL, Members, say, seats

def scene():
    with Members([""] * 3, spares=[""], groups=20, heal_after="3s") as f:
        a, b, c, spare = f.nodes.values()
        f.cut([a], [b, c, spare]); f.route(drop=[a])
        if wait_for(lambda: (m := f.map(b)) and seats(m)[spare.name] == 20 and f.cli("status", at=b)[0] == 0, 40, .5) is None: raise SetupError("n0 was not healed")
        f.stop([c]); asked = b if CONTROL else a
        code, out, _ = f.cli("status", "--can-stop", spare.name, at=asked); say(f"status --can-stop: exit {code}:", out.strip())
        waited = f.cli("node", "wait-to-stop", spare.name, at=asked, timeout=5)[0]; say("wait-to-stop: exit", waited)
        if 0 not in (code, waited): return True, "neither command says yes"
        f.stop([spare]); status = f.http(b, "PUT", "/v1/slots/x", "v")[0]
        return status == 201, f"WRONG: after that stop a proposal gets {status}"
main(scene)
