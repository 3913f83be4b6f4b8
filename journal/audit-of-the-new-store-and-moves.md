# Auditing the new store, copying and moves

## The problem

The HTTP/2 server, admission, the core's hot path, the store, copying and seat moves were all rewritten. The audit's scenes stored too little to test them:
a merge takes eight checkpoints of 16 MiB, and a shipped table takes 2,048 records in one group. Someone who wrote none of that code added rows P113 to P126 to
[the list](../audit/promises.md), and the seven scenes of the group `storage`. Five of those time their faults by the nodes' files, status and metrics.

## The run

Of 55 runs of scenes, 24 passed, 27 missed only deadlines, 3 were inconclusive, and 1 failed through a mistake in the audit's own script.

- **The records had no wrong answer in 1,642,655 slots, no loss in 8,334,278 reads back, and no crash.**
- The new scenes also made 7,000,000 reads, late rival proposals and winners' retries on old slots, at every node, and checked them without the judge. None was wrong.
- **With twelve cores to themselves, 4 scenes owed 1,415,441 answers, and missed none.** On shared cores, 64,233 of 2,439,397 were missed, and 560,444 more are in doubt.
- The last ten runs are of `a9b69494`: 7 passed and 3 missed only deadlines, with 189,200 slots and 1,002,860 reads back.
- The new paths ran. In `merges` every node merged, and both rotten stores were set aside. In `only-copy` the sources were emptied when the other two nodes held 2,994 and 4,213 of over 16,000 records, so the refill was the only copy of the rest.
- The scenes can fail. With filters made to deny a tenth of the stored slots, the record of `refills` showed wrong answers from its fourth second.
- The 23 tests that the new rows name passed at `2038eb25`. Of the 126 rows: 68 unchecked, 26 open, 11 broken, 11 kept, 10 kept in part.

Misses in brackets are in doubt. These scenes had twelve cores, one for each node, and their data on a disk, at `2038eb25`:

| scene | result | slots | answers owed | missed | over 2 s at a node | at the proxy |
|---|---|--:|--:|--:|--:|--:|
| `peak-kill.all` | pass | 114,805 | 357,283 | 0 | 0 | 0 |
| `peak-wipe.all` | pass | 114,784 | 358,101 | 0 | 0 | 0 |
| `peak-replace` | pass | 115,396 | 334,895 | 0 | 0 | 0 |
| `frozen-majority.http2` | late | 176,699 | 365,162 | 0 | 69 | 0 |

The others shared their cores, mostly at load averages of 60 to 180, so they say little about times. All but nine had their data in memory, where a flush costs nothing.

| scene | commit | cores | result | slots | answers owed | missed | over 2 s at a node | at the proxy |
|---|---|--:|---|--:|--:|--:|--:|--:|
| `reboot-during-replace.all` | `ba83b129` | 8 | pass | 15,868 | 21,464 | 0 | 0 | 0 |
| `old-disk.all` | `ba83b129` | 8 | pass | 3,862 | 5,550 | 0 | 0 | 0 |
| `blackout.all` | `ba83b129` | 8 | late | 10,886 | 221,741 | 1,254 (201,684) | 1,949 (82,435) | 11 (3,503) |
| `bad-blocks.all` | `ba83b129` | 8 | pass | 1,808 | 19,164 | 0 | 0 | 0 |
| `interrupted-changes.all` | `ba83b129` | 8 | pass | 16,266 | 25,685 | 0 | 0 | 0 |
| `refills.all` | `ba83b129` | 4 | late | 27,962 | 36,667 | 0 | 0 | 404 (50) |
| `moves.all` | `ba83b129` | 4 | late | 13,167 | 52,307 | 16,891 (23,095) | 5,698 (13,811) | 796 (5,257) |
| `merges.all` | `ba83b129` | 8 | late | 13,634 | 66,765 | 7 (48,024) | 9,793 (49,400) | 148 (4,632) |
| `seats-come-and-go.all` | `ba83b129` | 4 | late | 39,710 | 28,706 | 0 | 159 (884) | 86 (352) |
| `control-group-stopped.all` | `ba83b129` | 4 | WRONG | 12,796 | 40,238 | 3,610 (16,513) | 1,892 (11,481) | 72 (3,054) |
| `full-stores.all` | `ba83b129` | 4 | pass | 81,992 | 152,720 | 0 | 0 | 0 |
| `seats-come-and-go.all` | `ba83b129` | 4 | late | 45,581 | 49,910 | 0 | 879 (2,007) | 871 (2,032) |
| `control-group-stopped.all` | `ba83b129` | 4 | pass | 12,939 | 26,981 | 0 | 0 | 0 |
| `overload.all` | `ba83b129` | 4 | late | 33,746 | 80,408 | 1,002 (262) | 135 (173) | 202 (315) |
| `restored-with-its-counter.all` | `2038eb25` | 4 | late | 34,579 | 103,126 | 0 (45,734) | 2 (29,711) | 8 (6,610) |
| `upgrade.all` | `2038eb25` | 4 | unsure | 24,893 | 48,527 | 0 | 0 (631) | 0 (374) |
| `merges.all` | `2038eb25` | 4 | unsure | 18,923 | 21,202 | 0 | 0 (1) | 0 (51) |
| `twins` | `2038eb25` | 4 | pass | | | | | |
| `recovery-under-load.all` | `2038eb25` | 4 | pass | | | | | |
| `mistyped-data.all` | `2038eb25` | 4 | unsure | 11,071 | 35,524 | 0 | 0 (1,946) | 0 (928) |
| `moves.all` | `2038eb25` | 4 | pass | 11,153 | 10,590 | 0 | 0 | 0 |
| `seats-come-and-go.all` | `2038eb25` | 4 | pass | 46,786 | 47,634 | 0 | 0 | 0 |
| `spare-machine.all` | `2038eb25` | 4 | late | 26,733 | 33,252 | 0 | 245 (148) | 339 (485) |
| `seats-come-and-go.all` | `2038eb25` | 4 | late | 41,786 | 46,660 | 0 | 0 | 18 |
| `only-copy.all` | `2038eb25` | 7 | late | 17,163 | 17,667 | 0 | 0 | 1 |
| `reboot-during-add.all` | `2038eb25` | 8 | pass | 17,421 | 32,907 | 0 | 0 | 0 |
| `blackout.all` | `2038eb25` | 8 | pass | 13,127 | 12,142 | 0 | 0 | 0 |
| `packages` | `2038eb25` | 8 | late | 44,893 | 140,915 | 0 | 24 | 0 |
| `packages-once` | `2038eb25` | 8 | late | 10,022 | 37,142 | 4,837 (9,011) | 1,992 (4,630) | 87 (1,393) |
| `moves.all` | `2defc433` | 4 | late | 19,702 | 32,556 | 9,429 (3,262) | 4,840 (1,491) | 2,134 (1,336) |
| `seats-come-and-go.all` | `2defc433` | 4 | late | 38,254 | 40,071 | 0 | 5 (41) | 33 (15) |
| `control-group-stopped.all` | `2defc433` | 4 | pass | 13,914 | 30,327 | 0 | 0 | 0 |
| `restored-with-its-counter.all` | `2defc433` | 4 | late | 17,805 | 193,923 | 14,372 (156,632) | 197 (112,661) | 0 (18,625) |
| `refills.all` | `2defc433` | 4 | late | 22,188 | 23,890 | 0 | 0 | 85 |
| `overload.all` | `2defc433` | 4 | late | 33,092 | 87,154 | 4,408 (4,147) | 993 (2,877) | 818 (1,209) |
| `upgrade.all` | `2defc433` | 4 | late | 27,695 | 105,357 | 0 (52,080) | 4,834 (27,591) | 422 (8,114) |
| `merges.all` | `2defc433` | 4 | late | 41,419 | 78,361 | 0 | 370 (123) | 226 (3) |
| `only-copy.all` | `2defc433` | 4 | late | 20,149 | 16,576 | 0 | 0 | 109 (61) |
| `recovery-under-load.all` | `2defc433` | 4 | pass | | | | | |
| `restored-with-its-counter.all` | `a9b69494` | 4 | late | 30,545 | 53,105 | 0 | 347 | 499 |
| `refills.all` | `a9b69494` | 4 | pass | 12,159 | 12,789 | 0 | 0 | 0 |
| `overload.all` | `a9b69494` | 4 | late | 33,087 | 78,241 | 1,449 | 71 (45) | 1 (167) |
| `moves.all` | `a9b69494` | 4 | pass | 10,613 | 12,206 | 0 | 0 | 0 |
| `seats-come-and-go.all` | `a9b69494` | 4 | pass | 33,568 | 38,119 | 0 | 0 | 0 |
| `control-group-stopped.all` | `a9b69494` | 4 | pass | 12,953 | 26,980 | 0 | 0 | 0 |
| `upgrade.all` | `a9b69494` | 4 | pass | 22,559 | 41,644 | 0 | 0 | 0 |
| `merges.all` | `a9b69494` | 4 | late | 19,497 | 24,093 | 0 | 0 | 0 |
| `only-copy.all` | `a9b69494` | 4 | pass | 14,219 | 13,834 | 0 | 0 | 0 |
| `recovery-under-load.all` | `a9b69494` | 4 | pass | | | | | |
| `packages-once` | `2038eb25` | 8 | late | 13,128 | 24,945 | 0 | 0 | 100 |
| `overload.all` | `2038eb25` | 8 | late | 35,658 | 89,632 | 6,974 | 245 | 0 |

Not played: the rest of the group `time`, the proofs, the simulator, the balancers' own scenes, the probes, and the older rows' tests.
A loss of power is imitated, and drops unflushed writes of the logs only. So no scene would find a missing flush of a table, the manifest or a directory.

**In an overload, a catch-up can last as long as the overload.** In `overload.all` on eight cores, two nodes rebooted. One voted again after 4 s. The other was also frozen for 3 s,
and took 31.5 s and 652,699 copied records to vote in every group, which was just after the flood ended. The cause is not known.
In that run the filters outgrew their memory. Its missed answers include `429`s, which the judge counts as breaches.
The recorder of `frozen-majority.http2` could not send 53,757 requests, so that scene had less than its load.

## What failed, and wrong guesses

- **We guessed that four scenes could share eight busy cores.** In the first `blackout.all` the links timed out, and the nodes were not ready within their minute, twice, which counts against P13, P36 and P39.
  Every decision was read back afterwards. With no other scene beside it, the scene passed.
- **The first `control-group-stopped.all` did not stop the control group.** One of the three nodes that it killed had just handed its seat to the new node, so the group rightly went on.
  The scene now kills three whose seats stay. The list's last column leaves that run out.
- **The audit's group `tests` skipped the tests behind the tag `heavy`,** five of the 23. It now sets the tag.
