# A stale address made a map that nobody could read

**Found by** the review of 0.1.0.

**How it showed.** Node c moved, and its old address went to a new node. Node e was then installed with the first cluster file. It
stored a map that it could not read at its next start. When it ended a change, that map was decided, and no change was possible again.

**Cause.** A node lays its file's addresses over each map, and never checked that the result had no two nodes on one port.

**Fix.** An address of the file that collides is left out, and the others still apply. A map is read back before it is proposed. The
addresses are laid over a map before it is checked, so one that 0.1.0 has spoilt can be read by a node with the right file.

**Tests.** `TestAnAddressThatHasPassedToAnotherNodeIsNotTakenFromAStaleFile` and `TestAStaleAddressInAFileSpoilsNoMap`.

**Cost.** One more parse for each version.
