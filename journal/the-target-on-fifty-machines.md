# The target, on fifty machines

**The questions,** written before the machines were taken. One machine of 32 cores cannot give fifty nodes four cores each, nor make a packet dear, nor lose power.

1. On fifteen machines, the fewest with three sets of five in three zones: have resting connections cured the tail of 4,000 connections a node, in HTTP/2 and with as many Go clients? What does the loss of a zone do to such a crowd?
2. On fifty, once: 100,000 decisions a second over 200,000 connections, the loss of two machines and of a zone, and whether throughput grows from five machines to fifty.
3. On five small ones: does the new log keep every confirmed vote through a real loss of power?
