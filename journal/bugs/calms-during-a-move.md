# The checker made up stalls during a change of members

**Found by** the checker.

**How it showed.** `verdict check --move --claimed --progress` failed with `--accept-loss` and a reboot, and with `--crossing` and no fault at all.

**Cause.** The model differed from a server, and the core was right. In a calm:

- an heir never noticed that its seat's former holder was out of reach;
- an accepted loss waited for the claim of an heir whose seat had been taken back;
- an old holder never probed, so it could not learn from another old holder that it had lost its seat;
- two heirs that had not heard of each other were owed progress, with every earlier member down.

And the operator could do without a majority of the disks, or the map drop the old holder, which is a real loss though none was asked for.

**Fix.** The model does as a server does, owes those two heirs nothing, and keeps an accepted loss during a move to a minority of the seats.

**Test.** `TestAnAcceptedLossMakesProgressWhileASeatChangesHands`. It samples, as a complete search takes too long.

**Cost.** None. Without `--in-reach`, a search of an accepted loss during a move allows two such words.
