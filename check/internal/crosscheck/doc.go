// Package crosscheck holds only tests. They require every search, under every
// mix of its reductions, to reach the same outcomes as a plain search with none:
// on random programs, on programs built around the known traps of partial-order
// reduction, and on Lamport's Paxos, whose size is known from TLC.
package crosscheck
