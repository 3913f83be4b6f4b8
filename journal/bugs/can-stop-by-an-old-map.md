# `--can-stop` said yes by an old map

**Found by** a model-run test of the operator's tools.

**How it showed.** A node was cut off, and a spare took its seats. Asked whether the spare could stop, the cut-off node said yes. That stop ended every group's majority.

**Cause.** A survey went by the asked node's own map, and a node without a seat there could always stop.

**Fix.** If a node is silent, or runs a replica that the map does not give it, the survey asks the control group for the newest map. Without an answer that node cannot stop, for `--can-stop`, `wait-to-stop` and `drain` alike. To refuse for every node would have barred the upkeep of sound groups while the control group is stopped.

**Test.** `TestANodeThatCannotCheckItsMapLetsNoSilentNodeStop`.

**Cost.** Such a survey makes one more read, of at most 750 ms. It asks the nodes again if the map has changed.
