"""
A node starts with a cluster file in which more than addresses was edited, and the edit then becomes the map of every node, without having been decided.

The map is still at version 0, as in any cluster that has had no change and no drain. In one node's file, healing is turned off and another node's zone is changed.
The node starts. An ordinary drain then makes version 1. The file is put back, and the node restarted. Every node now has healing off, and the wrong zone.

Broken: docs/members.md, "Edit nothing else there, or the node does not start: the file has a checksum, and is compared with the node's data".

Cause: a file of version 0 has no checksum (topology/file.go: Marshal, decode), the fingerprint leaves out the nodes, their zones and heal_after (map.go: hashPlacement), and
gossip/clusterfile.go: checkFile compares only the placement and the homes. Recall keeps the file, since the stored map's version is no greater. The node works out version 1 from
its own map, and gossip.go: sendMap sends the whole of that to each node that is at version 0.

CONTROL=1 restarts the node with its file unedited.
"""
from fleetlib import SetupError, main
from memberslib import CONTROL, Members, say

def scene():
    zones = ["east", "east", "west", "west", "north"]
    with Members(zones, groups=20) as f:
        n, other, text = f.nodes["n0"], f.nodes["n3"], open(f.founding).read()
        def restart(n, file): f.kill([n]); n.file = file; f.start([n]); return f.wait_ready([n], 10) is not None
        with open(f.path("edited.yaml"), "w") as file:
            file.write(text if CONTROL else text.replace("nodes:\n", 'heal_after: "off"\nnodes:\n').replace('"north"', '"east"'))
        if not restart(n, f.path("edited.yaml")): return True, "the node does not start with the edited file"
        say("n0 has started, and is ready")
        f.wait_well(20); f.must("node", "drain", other.name, at=other)
        if not (restart(other, f.founding) and restart(n, f.founding)): raise SetupError("a node does not start with its own file")
        seen = {at.name: (layout.get("heal_after"), [row["zone"] for row in layout["nodes"]]) for at in f.up() for layout in [f.map(at)]}
        wrong = {name: said for name, said in seen.items() if said != (None, zones)}
        return not wrong, f"WRONG: with every file unedited again, these nodes have the edit in their maps: {wrong}" if wrong else "no map has the edit"
main(scene)
