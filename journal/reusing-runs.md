# Using the memory of a run again

**Problem.** At 30,000 decisions a second about half of the slowest calls meet a node's collection. A node allocated 32 MB a second, and runs were 42% of that:
a copy of each message, 64 bytes for each slot, and the notes of both ends.

## The design

A run counts its holds (`internal/node/host/runmemory.go`), and goes to a pool with the last. A slot that leaves its run never gives its hold back, so
every rare path leaves the run to the collector, and needs no thought.

[An earlier pass](runs.md) did not build this, because a name that has left its run still points into it. Now `RunSlot.Name` and `RunSlot.Vote` copy. The few callers
on the fast path use `LentName`, and keep nothing. Two did keep it, and now copy: the last record that a group has looked up, and the poll for a waiting read.

The memory is overwritten when it is given back, in service too. A switch for tests would leave the simulator and the fault tests, which run the real program, without it.
