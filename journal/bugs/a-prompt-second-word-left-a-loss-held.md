# A prompt second `accept-loss` left the loss held

**Found by** a tester of [the wait for a removed node](accepted-loss-overlooked-a-removed-node.md).

**How it showed.** With TLS, an operator stopped the removed node as the `503` advised, and repeated the command within three seconds. The loss went on waiting for that node until a third command.

**Cause.** The command cleared the list of removed nodes that had been found running. It was filled again at once from their attempts to connect in the last three seconds, and it lasts until the next command.

**Fix.** After a repeated command, only a later attempt puts a node on that list. An earlier one holds the loss until it is three seconds old, and a node that runs has tried again by then.

**Test.** `TestWithTLSALossGoesOnIfTheWordIsRepeatedJustAfterTheRemovedNodeIsStopped`.

**Cost.** None.
