# A damaged length left a link up but deaf

**Found by:** a tester of the promises, with the simulator's seed 390252 at `1b6b1bd8`, and then with real processes.

**How it showed.** Without TLS, one flipped bit in a frame's length had a bare majority answer `503` to everything, while
`/readyz` said 200. 0.1.0 does not have the bug.

**Cause.** The reader took the later frames for the body. Since [the fix for slow links](slow-frame-broke-its-link.md)
a frame that is arriving keeps its connection at both ends, and heartbeats take hours to fill megabytes.

**Fix.** While a frame is incomplete, the reader tries the checksum at the end of each message, as if the length ended
there (`peer/length.go`). If it fits, the length was damaged, and the connection is replaced at once. That needs no
clock, and nothing of the other end. In case the same frame has further damage, one frame keeps its connection for at
most 4 s, or a minute on the bulk lane. A bound alone would have had to be too short for slow links, or too long for promise 4.

**Tests.** `TestAFalseLengthIsRefusedOnceTheTrueFrameHasArrived` and `TestALinkIsNotLeftDeafByAFalseLength`.

**Cost.** A frame that arrives in parts is summed up to three times. An urgent frame that takes over 5 s breaks its link
again; at 1.5 Mbit/s a node the longest took about 2 s. A frame that is damaged in its length and elsewhere too leaves
its link deaf for about 5 s, or 70 s on the bulk lane.
