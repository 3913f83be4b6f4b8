# `accept-loss` during a change of members depended on the order of nodes

**Found by** the review of 0.1.0.

**How it showed.** A new holder had copied two replicas, whose disks were then lost. With `accept-loss` on one of the empty disks first, a rival won
slots that the new holder still had. Only a page of the manual gave the right order.

**Cause.** An accepted loss copied each seat's present holder. That left out a new holder before its claim, and the old holder after it.

**Fix.** An accepted loss waits until each new holder in reach has claimed its seat, which that does as soon as it hears of the loss. A new holder's
copy does not count until it has copied the old holder, unless that is out of its reach; the command then names it (`replica/loss.go`).
At first only the new holder's own command had to. A loss accepted elsewhere did without an old holder that paused just then, though nobody had named it.

**Tests.** `TestALossAcceptedOnAnEmptyDiskKeepsWhatOnlyANewcomerHolds`, the story `a_loss_does_without_an_old_holder_only_if_it_is_named`, and the planted bugs `loss-passes-over-an-heir` and `loss-passes-over-the-old-holder`.

**Cost.** An accepted loss waits for up to two more nodes for each seat that is moving. A new holder of 0.1.0 does not claim by itself, and needs the command too.
