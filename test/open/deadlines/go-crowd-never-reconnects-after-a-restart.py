"""After the nodes were down for 3 s, a crowd of Go clients never connects again, for as long as its load goes on.

4,000 Go clients with TLS offer the peak, which takes a quarter of their six cores. All five nodes are killed, and started 3 s later.
The nodes are well at once, and half idle: a lone client in another process gets its answers in milliseconds. The crowd gets next to none.
That breaks promise 4, "Whenever a group's majority is up and connected for five seconds, every pending proposal is answered within two seconds".

The dials have no back-off. A client without a healthy link dials every replica, again 200 ms after each failure (client/route.go choose,
connection.go want), adds a further TCP dial every 250 ms (stream/upgrade.go dialRepeatedly), and drops each handshake after 2 s (link.run).
Once the dials keep their machine 2 s behind, none ends, and they go on keeping it behind.

It needs twelve cores, and takes about 80 s. On quicker cores, raise CLIENTS. CONTROL=1 kills nothing.
Settings: CLIENTS=4000 RATE=3000 DOWN=3 KILLED=01234 AFTER=30
"""
from stresslib import CONTROL, CORES, Cluster, main, missed, setting


def scene():
    assert len(CORES) >= 12, "it needs twelve cores"
    killed, back = list(map(int, setting("KILLED", "01234"))), 3 + setting("DOWN", 3)
    with Cluster([[core] for core in CORES[:5]]) as c:
        c.load("the crowd", CORES[5:11], processes=6, rate=setting("RATE", 3000), clients=setting("CLIENTS", 4000))
        c.load("a lone client", CORES[11:12], rate=60, reads=0, rivals=1)
        c.begin(back + setting("AFTER", 30))
        if not CONTROL:
            c.at(3)
            c.kill(*killed)
            c.at(back)
            c.start(*killed)
        seconds, wrong = c.end()
    assert not missed(seconds["the crowd"][:2])[0], "this machine cannot carry the load even without a fault"
    late, proposals = missed(seconds["the crowd"][-10:])
    print(f"In the last 10 s, {late} of the crowd's {proposals} proposals had no decision within 2 s, and %d of the lone client's %d." % missed(seconds["a lone client"][-10:]))
    return not wrong and late < proposals / 100


main(scene)
