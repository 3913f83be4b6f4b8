# An old holder that was emptied spoiled what had been copied from it

**Found by** `verdict check --replicas 3 --proposers 1 --crashes 0 --move --disk-losses 1 --prompt --no-joins --progress`.

**How it showed.** d had claimed a's seat, and copied a. Then a's disk was emptied, and c was cut off. d and b were a majority of current disks, but d never voted.
With a switched off, it did.

**Cause.** The empty disk claimed a's seat before it heard of d, and its pages then named that claim as the seat's last. So d took what it had inherited for outdated.

**Fix.** A new holder that has inherited ignores the pages of a former holder that has lost its disk since. That is safe, since the network may drop them too.

The model asked too much as well. If the empty disk's claim reaches b before d's does, a may have caught up from c and voted with it. Then d must wait for c.
The model now owes no progress where a connected node can still tell of such a claim.

**Tests.** The story `an_inheritance_outlasts_the_old_holders_disk`. The ladder now samples that scenario, with `--reticent` and without.

**Cost.** None.
