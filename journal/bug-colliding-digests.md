# Two sets of records can be made to have one digest (open)

**How it shows.** A group's digest is the sum, modulo 2^128, of the hashes of its records. Wagner's algorithm finds two sets of 128 records with equal sums
in a few seconds. If one replica holds just the first beyond what they share, and another just the second, each takes the other's copy for complete, and sends nothing.

**Who can use it.** Somebody who may propose, knows to the millisecond the time that a node will stamp on each record (or may import), and decides which
replicas miss which writes, with no repair in between. Every record in the difference must be known to the byte, key and time included, so only such slots can
be left out. A wrong answer also needs a catch-up that relies on that copy, after a lost or rolled-back disk. We know of no way to arrange this from a client's seat alone.

**What was tried.** Nothing was built; each way fails on paper, or is a change of format that wants its own review.

| way | why not |
|---|---|
| Compare sketches even when digests agree | They are sums too. It takes more work to cancel in each cell, and no other idea. |
| A key made from the cluster's id | Every client can read the id. |
| A secret key | Nodes share no secret. Every stored digest, sketch and change log would have to be made anew, and 0.1.0 could neither read them nor compare with them. |
| Use no digest in a catch-up | Each reboot would copy the whole store, three times. |
| A second, collision-resistant hash of the set (LtHash), sent beside the digest | This would work, and is the next step. It costs 2 KB of hashing for each write, and a scan of each old store. A cursor also names a set by its digest, so it needs that hash at points inside the change log. |

**Test.** `TestKnownIssueTwoSetsOfRecordsCanBeMadeToShareADigest`, on two real stores.
