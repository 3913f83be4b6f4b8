# A node that loses its disk twice may be put out by its own claim (no bug)

**Found by** the review of 0.1.0, as a suspicion.

**The suspicion.** A node loses its disk, claims an incarnation that only one other hears of, and loses its disk again. Its next claim has the same count, and may be
the lesser. It catches up and votes. Then the other comes back with the greater claim, and the node stops voting.

**What we found,** by reading. That happens, and it must. The greater claim fences the node's votes wherever it is known, and the node cannot tell it from that of a copy which still runs.
It claims again and catches up unaided, as after any lost disk, once for each such claim. The node that brought the claim back is one more to copy from.

**Test.** The ladder's complete search of a reboot and a wiped disk with `--any-boot --progress`, which requires the group to go on when a forgotten claim turns up late.

**Cost.** None, since no code was changed. Each such claim costs the node one more catch-up, without a vote. That was not timed.
