# Proving what a server does

**The problem.** A server sends new slots in runs, and renews its incarnation after each restart. A check with bounds did neither unless it was told to, and [did not say so](bugs/proofs-left-out-runs-and-renewals.md).

**What the two cost,** in seconds of processor for the whole command, on a busy machine. Each scenario has one crash unless it says otherwise. "Over" means that it was stopped there.

| scenario | neither | runs | both |
|---|--:|--:|--:|
| 3 x 1, a retry | | | 10 |
| 3 x 2 | 699 boxes | | 67, and 138,941 boxes |
| 3 x 2, by cases | | | 48 |
| 3 x 2, two crashes | | | over 500 |
| 3 x 2, a retry | | | over 370 |
| 3 x 3 | | | over 520 |
| 5 x 2 | 11,431 boxes | 70, and 78,000 to 117,000 boxes | over 860 |
| 5 x 3 | 2,160 | over 1,100 | |
| 5 x 3, no crash | | over 410 | |
| 5 x 3, by cases | | over 560 | |

**Options.**

- *Always both.* `--replicas 5 --proposers 3` would then spend its budget and exit 4, where it had exited 0.
- *Try both, and fall back when a share of the budget is gone.* The same command would prove different things on different machines, and waste minutes first.
- *A fixed rule.* A proof gets each as long as a rough weight of its bounds stays small. Otherwise 10,000 samples of the same bounds have them, and the report says what the proof left out. This was chosen.

A proof with runs no longer has the home's first proposal as single messages, which a server falls back on. So the same bounds are proved without runs first.

**The report** lists every switch as on or off, from the table that makes the flags. What a server does and a scenario does not is in one list, from which both the bounds and "Not covered" are made.

**What remains.** No proof at 5 x 3 has runs or renewals. A renewal is a catch-up, so it costs what a reboot does.
