# HAProxy stays behind after a restart of the nodes

**Found by** a tester of the clients. **It was left open,** and ended later: see the last paragraph.

**How it shows.** All nodes were down for 6 s, under 100 proposals a second of one package. Through HAProxy in HTTP mode 1,603 of 2,542 then missed promise 4, and without it none. All shared three busy cores.

**Cause,** from its log. Each of the 600 calls that had waited needed a handshake with a node. Those took over the 3 s of an attempt, and each attempt that was given up closed its connection and dialled again.
It is [the storm that nginx has](waits-made-a-storm-of-handshakes.md#what-remains).

**Not tried.** A bound on HAProxy's connections to a node would bound the waits too, which hold one each.

**Test.** `TestKnownIssueAnHAProxyThatIsShortOfProcessorStaysBehindAfterARestart`. **Cost.** None, since nothing was changed.

**Since then.** HAProxy [speaks HTTP/2 to the nodes](../balancers.md), which mends it.
