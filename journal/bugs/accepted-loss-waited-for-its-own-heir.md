# `accept-loss` at an old holder waited for ever for its successor

**Found by** a tester of the operator's commands.

**How it showed.** A node was being replaced, and lost its disk with a majority. The `503` advised `accept-loss` there. The group stayed stopped, and every node said to wait.

**Cause.** The loss waited for the new holder's claim. A new holder hears of a loss from the seats that it copies, and before its claim it does not copy its own.

**Fix.** The old holder does not wait for that claim. It salvages the new holder's records, as it does those of [other nodes that it would bypass](accepted-loss-bypassed-a-holder.md).
At first it [overlooked a claim that those pages showed](accepted-loss-left-a-seat-two-holders.md).

**Test.** `TestALossAcceptedAtAnOldHolderTakesEffectAndKeepsWhatItsHeirHas`. **Cost.** One more copy before such a loss takes effect.
