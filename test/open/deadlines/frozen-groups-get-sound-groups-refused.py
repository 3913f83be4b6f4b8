"""When some groups lose their majority silently, healthy nodes refuse proposals for groups that have lost no replica at all.

Ten nodes make two sets of five. Callers offer the peak in HTTP/2 to three nodes of one set, and three nodes of the other set freeze.
For some three seconds, up to 40% of the sound groups' proposals get 429, from nodes whose cores are more than half idle.
That breaks promise 4, "Whenever a group's majority is up and connected for five seconds, every pending proposal is answered within two seconds".

A link to a node that is no neighbour counts as up for 3 s (peer/link.go maxMissedOnDemand). Meanwhile each call for a stopped group holds a place
for its whole 1.85 s. The frozen nodes also count as "behind" (node/links.go neighboursAreBehind), so admission.resize keeps 3,072 of the
node's 4,096 places shut, and the sound groups' calls wait in the one line until they are shed.

It needs twelve cores, and takes about 15 s. CONTROL=1 kills the three in place of freezing them. FAULT=cut drops their packets instead.
"""
from stresslib import CONTROL, CORES, Cluster, main, missed, setting


def scene():
    assert len(CORES) >= 12, "it needs twelve cores"
    with Cluster([[core] for core in CORES[:10]]) as c:
        groups = c.placement()
        failing = set(sorted(groups[1])[:3])
        entries = [i for i in c.nodes if i not in groups[1]][:3]
        touched = [group for group, nodes in enumerate(groups) if nodes & failing]
        assert len(touched) < len(groups), "no group is left sound"
        c.load("sound groups", CORES[10:12], processes=2, clients=2, way="http2", retries="false", rate=setting("RATE", 3000),
               unjudged=",".join(map(str, touched)), endpoints=",".join(map(c.address, entries)))
        c.begin(9)
        c.at(3)
        getattr(c, "kill" if CONTROL else setting("FAULT", "pause"))(*failing)
        c.at(9)
        c.kill(*failing)
        seconds, wrong = c.end()
    assert not missed(seconds["sound groups"][:2])[0], "this machine cannot carry the load even without a fault"
    refused, proposals = missed(seconds["sound groups"])
    print(f"{refused} of {proposals} proposals for groups with all five replicas up had no decision within 2 s.")
    return not wrong and not refused


main(scene)
