# The rebuilt data path, where packets are dear

**The question,** written before the machines were taken. On one machine a packet costs a few microseconds, and five nodes share all their groups.
Does the batching hold where a packet costs far more, where a node forwards to nodes that share no group with it, and where each of 4,000 callers a node has a connection of its own?
Fifteen machines of four cores in three zones are the fewest with three sets of five. Their share of the target is 30,000 decisions a second, and as many reads.
