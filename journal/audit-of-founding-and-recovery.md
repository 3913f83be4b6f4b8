# Auditing founding, recovery and spare machines

## The problem

Testers had got wrong answers from `d01b7dfa` with faults that [the full audit](audit-on-one-machine.md) never played. The fixes brought `bootstrap`, an offline `recover`,
new rules for two machines under one name, and new formats. Someone who wrote none of that added rows P96 to P112 to [the list](../audit/promises.md), six scenes in
`audit/identity.py`, and releases and undeclared errors to the scene of `once`.

## The run

Of 45 runs of scenes, 26 passed, 14 missed only deadlines, 1 was inconclusive, and 3 failed through mistakes in the audit's own scripts. One more was stopped before its end.
The code was still changing, so they are of three commits. The machine's 32 cores had a load average of 80 to 215 throughout.

- **The records had no wrong answer in 446,807 slots, and no loss in 1,864,462 reads back.**
- Two recoveries kept all 18,156 decisions that callers had been told, though only one surveyed disk held the last of them. Two machines under one name gave one answer in each of 2,887 races.
- **Of 1,875,099 answers that were owed, 1,520 were missed for certain, and 963,540 more while the recorder stalled or could not send.** So this run does not show promise 4 to be kept.
- 48 of the tests that rows name were run, and passed. Seven tests of known issues that can change an answer were run, and each showed its issue.
- Of the 112 rows: 44 unchecked, 23 kept, 22 broken, 15 open, 7 kept in part, 1 unsure.

Misses in brackets are in doubt. A scene with no figures is a probe, or gave no report.

| scene | commit | cores | result | slots | answers owed | missed | over 2 s at a node |
|---|---|--:|---|--:|--:|--:|--:|
| `doors` | `04534441` | 3 | WRONG | | | | |
| `another-cluster` | `04534441` | 3 | WRONG | | | | |
| `all-five-restored` | `04534441` | 3 | pass | | | | |
| `all-five-unmounted` | `04534441` | 3 | pass | | | | |
| `restored-with-its-counter.all` | `04534441` | 3 | late | 10,767 | 151,286 | 0 (134,786) | 59 (90,400) |
| `mistyped-data` | `04534441` | 3 | pass | | | | |
| `conflict` | `04534441` | 3 | pass | | | | |
| `judge` | `04534441` | 3 | pass | | | | |
| `lasting-counter` | `04534441` | 3 | pass | | | | |
| `bootstrap` | `04534441` | 3 | pass | | | | |
| `twins` | `04534441` | 3 | pass | | | | |
| `spare-machine.all` | `04534441` | 6 | late | 27,132 | 43,519 | 0 (1,695) | 0 (3,243) |
| `two-rollbacks-long-pause.all` | `04534441` | 3 | late | 7,059 | 392,910 | 0 (383,507) | 78 (147,019) |
| `upgrade.all` | `04534441` | 9 | pass | 21,826 | 39,257 | 0 | 0 |
| `packages-once` | `04534441` | 9 | late | 13,293 | 25,672 | 0 | 0 |
| `rolled-back-machine.all` | `04534441` | 9 | pass | 3,045 | 3,455 | 0 | 0 |
| `reboot-during-replace.all` | `04534441` | 9 | pass | 15,284 | 21,368 | 0 | 0 |
| `recovery-under-load.all` | `04534441` | 6 | ERROR | | | | |
| `another-cluster` | `04534441` | 6 | pass | | | | |
| `doors` | `04534441` | 6 | pass | | | | |
| `recovery-under-load.all` | `7e745d94` | 9 | pass | | | | |
| `reboot-during-add.all` | `7e745d94` | 9 | late | 45,259 | 84,802 | 1,520 | 4,739 |
| `interrupted-changes.all` | `7e745d94` | 9 | pass | 15,769 | 25,543 | 0 | 0 |
| `old-disk.all` | `7e745d94` | 9 | pass | 3,799 | 4,765 | 0 | 0 |
| `blackout.all` | `7e745d94` | 9 | late | 13,441 | 11,131 | 0 | 0 |
| `bad-blocks.all` | `7e745d94` | 9 | pass | 1,967 | 21,163 | 0 | 0 |
| `all-five-restored.all` | `7e745d94` | 9 | late | 12,721 | 22,335 | 0 | 0 |
| `all-five-unmounted.all` | `7e745d94` | 9 | late | 15,511 | 53,485 | 0 | 0 (504) |
| `fresh-seed.all` | `7e745d94` | 9 | late | 37,829 | 472,109 | 0 (406,951) | 23,711 (123,485) |
| `mistyped-data.all` | `7e745d94` | 9 | unsure | 15,885 | 50,134 | 0 | 0 (2,158) |
| `twins` | `c74789f5` | 2 | pass | | | | |
| `bootstrap` | `c74789f5` | 2 | pass | | | | |
| `lasting-counter` | `c74789f5` | 2 | pass | | | | |
| `another-cluster` | `c74789f5` | 2 | pass | | | | |
| `conflict` | `c74789f5` | 2 | pass | | | | |
| `doors` | `c74789f5` | 2 | pass | | | | |
| `restored-with-its-counter.all` | `c74789f5` | 6 | late | 35,731 | 108,626 | 0 (21,209) | 230 (13,361) |
| `two-rollbacks-long-pause.all` | `c74789f5` | 6 | late | 34,289 | 77,837 | 0 (15,392) | 0 (7,768) |
| `upgrade.all` | `c74789f5` | 6 | pass | 22,083 | 39,780 | 0 | 0 |
| `spare-machine.all` | `c74789f5` | 6 | late | 24,953 | 24,819 | 0 | 70 (36) |
| `recovery-under-load.all` | `c74789f5` | 6 | pass | | | | |
| `all-five-restored.all` | `c74789f5` | 6 | late | 14,563 | 28,718 | 0 | 275 |
| `packages` | `c74789f5` | 6 | pass | 44,557 | 139,930 | 0 | 0 |
| `mistyped-data.all` | `c74789f5` | 6 | late | 10,044 | 32,455 | 0 | 90 |
| `replays` | `c74789f5` | 3 | ERROR | | | | |

Not played: the group `time`, the proofs, the simulator, the balancers' scenes, `clock-jumps.all`, `same-bytes`, five of the probes, and most tests.
In `replays`, three planted bugs were found and replayed. The search for the fourth, `promises-answer-reads`, was stopped after three minutes on three cores.

## What failed, and wrong guesses

- **We guessed that three cores would do for a record.** A scene is meant to have twelve. On three, shared with a probe, the recorder starved the nodes and their links timed out.
  In `two-rollbacks-long-pause.all` the nodes were not ready within their minute, twice, which counts against P13 and P36. Every decision was read back afterwards. On six cores, at a later commit, they caught up in time.
- **The 1,520 certain misses** are all of `reboot-during-add.all`, which shared its cores with four other scenes. That is the likely cause, but the scene was not played again to find out.
  `fresh-seed.all` (seed 690546) shared its cores with three scenes and the tests.
- **Three scenes of lost disks took 500 s each,** much of it in trying to read back from a cluster that rightly refused. With `--no-read-back` the two that were played again took about a minute, and are judged against an export of the recovered cluster.
- **`doors` expected `404` for `/v1/slots/../export`.** The contract now gives that name `400` unless it is stated twice. The probe now demands `400` without `Verdict-Slot`, and what it demanded before with it. A second reader found that as strict.
- **`another-cluster` imported lines with no `key`,** which the import rejects, and [the manual](../docs/concepts.md#if-you-know-etcd-redis-or-dynamodb) does ask for one. The lines now have keys.
  The list's last column leaves out this run and that of `doors`.
- **The first `recovery-under-load.all` waited for its recorder to end,** which fails when every node is dead. The scene now kills the recorder, and checks that the record reaches past the last answer.
