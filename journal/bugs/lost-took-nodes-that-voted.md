# `node lost` ended nodes that were voting

**Found by** model-run tests of the core and of changes of members, and a model-run review of the design.

**How it showed.** With one link cut, the command exited 0 for a node that was ready. A request that lay in a paused node's socket ended two nodes that had come back.
For a removed node, the command said that three nodes had stored it, and none had.

**Cause.** One node asked once, over its own links, and took silence for death. The names of removed nodes were dropped, and the empty list passed for a ping.

**Fix.** Every member tries the nodes, twice, a second apart, and so does the command, once. Any answer refuses it, and so does a live link, since a busy node drops questions. "Most of the other members" was the first rule, but two of five behind a cut
could then end two of the three that were deciding. So it takes a majority of all members, or else every member that is not named, and at least two. The request has a ticket that lapses.
A removed node is refused.

If two of five are cut off together with the operator, who names all the other three, nothing can tell that from three dead machines.

**Tests.** `TestOnlyNodesThatTheOtherMembersMissAreDeclaredLost`, `TestANodeThatIsTooBusyForQuestionsIsNotLost`, `TestARemovedNodeIsNotSaidToBeStoredAsLost`.

**Cost.** The command takes a second or more longer. Members of release 0.2.0 cannot confirm a loss.
