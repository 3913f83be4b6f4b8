# What a half-done step of 0.2.0 leaves in doubt is refused

**Problem.** A retention step of 0.2.0 also deleted names without a date, such as `2027/01/ID`, and may have reached only some groups.
In four cases the tools guessed, and so dropped decisions or called deleted names never decided.

| case | before | now |
|---|---|---|
| [A backup that only 0.2.0 wrote](bugs/tools-took-a-loose-step-for-all-groups.md) holds such a name. | The restore left it out. | It loads nothing until the backup has asked the groups, or `--undated-names` is given. |
| [Only a minority of a group's disks is left,](bugs/silence-passed-for-a-missed-step.md) and none has the step. | The plan guessed from the disks' other groups, and could err either way. | It asks for more disks, or for that flag. The guess is deleted. |
| [An export of one part](bugs/one-part-shut-out-the-others.md) has the step. | `apply` retired the other parts' names, unless this part had kept one. | `apply` is refused before any change, whatever the part holds. `close` says that no part is missing. |
| [A wider seal](bugs/later-seal-hid-half-retired-names.md) follows an import or a restore of the step. | Deleted names read as never decided. | The node refuses the seal until the step is finished. An input that has both asks for the flag. |

## Options

| | |
|---|---|
| Always keep the decisions. | It needs no flag, and would delete most of `backup/reach.go`. But it serves values again that a finished step had deleted, and `410` is final. |
| Always finish the step. | The least code. It deletes decisions that the rule was never meant to cover. |
| Let a set of markers keep a loose seal under a wider one. | It would need no refusal of seals. But nodes of 0.3.0 would drop the marker, so replicas would disagree during an upgrade. |
| **Refuse, and offer both.** | Chosen. Only the operator knows whether such names were in use. |

A first plan was to refuse a seal by the replicas' markers alone. But 0.2.0 left loose seals behind in any group whose last step it had not finished, and nothing was deleted under those.
And a node that is behind lacks the marker. So each new seal of a prefix reads the receipts, and looks for that of an import's loose seal.

## With the real 0.2.0

A model-run test stopped three of seven nodes during a step, which then deleted 47 of 60 undated names. An import, a recovery, and a restore after the backup had asked the groups each kept just the other 13.
A backup of a finished rule over dated names and ULIDs needed no flag. Two second runs of a restore were wrong:

- After `retire`, a run with `keep` exited 0 and had kept nothing. It is now refused.
- After a `retire` that had stopped early, and a backup that had since asked the groups, a run without the flag skipped the decisions that the first had left out, and sealed their names.
  A second run now loads everything again if any decision has outlived a step.

## Under a seal that exists

A seal that was made under 0.3.0, or one that `--undated-names=keep` brings in, has replaced the step's marker. The deleted names then read as sealed.

| | |
|---|---|
| Go by the receipt of the loose seal. | It is exact, but a sealed read would need the control group. And exports, backups and recoveries merge seals, so data that has passed through those of 0.3.0 has no trace of it. |
| Leave an empty loose retirement as a sign, which outlives any seal. | A steward must first write it, so it is late after an upgrade. It also depends on the receipt. |
| **Say *retired* of every sealed name that a watermark would have deleted under 0.2.0.** | Chosen. It needs only the strict retirement, which every copy of the data carries. |

The cost falls on clusters that never had such a step: a sealed name without a date reads as retired once the watermark has passed it, as its dated neighbours do. Decisions and open names are as before.

[An earlier try](bugs/a-seal-passed-for-a-loose-step.md) at this lost decisions, since exports wrote the loose span and imports took *retired* for an order. Now only the answer to a client changes.
An import and a seal's sweep still see *sealed*. An export of a longer prefix carries the strict watermark, which is true, and from which the next cluster answers in the same way.
With five real nodes of 0.3.0, a name read as sealed at each. It read as retired after the upgrade, two exports of parts, a restore and a recovery.

A second reading compared the two releases on a cluster that had only a rule and a seal of `r/2024-03-01rerun/`. Counts, digests and the commands' exit codes for seals and listings were the same.
But a watch was told that the whole prefix was retired, on which a consumer may erase its copies. It now gets the watermark, as a listing does.
And each sealed answer for such a name read every retirement, in 308 µs beside 5,000. A look-up takes about 1. Both are single runs of `BenchmarkASealedNameBesideManyRetirements` on a busy machine.

A replica that had missed the retirement, and was then ordered to close the span, still answered *sealed* until its first page arrived. A test of a returning node had found no such answer, since pages come quickly.
`TestAReplicaThatMissedARetirementCallsNoUndatedNameSealed` keeps them away, and shows it. Such a replica now refuses until it has copied a majority, which brings every finished retirement.
Its sweep waits for the same copy, so the seal is not held up. To wait for the stage *sealed* would also have refused the sweep's own reads. If no replica has made that copy yet, a call for such a name can get `503`.
The test found a second fault. A node answers from memory on a short path that expects no refusal, so the replica's refusal reached the server as an answer without an outcome. A void slot now takes the ordinary path.

## What remains

- A recovery asks even if the group has no such name, since a survey does not count them.
- A cluster that has imported only a part, such as `r/2024/`, names no retirement to a watch of `r/2024/03/01HR`. Reads and listings there do.

**Tests.** `TestARestoreAsksAboutTheNamesThatAHalfDoneStepMayHaveKept`, `TestAGroupIsSparedALooseStepOnlyIfItsDisksCanTell`, `TestOnePartOfAHalfDoneStepDoesNotShutOutTheOthers`,
`TestNoSealHidesHalfRetiredNames`, `TestAnImportAsksIfASealCoversAHalfDoneStep`, `TestNoNameThatAStepMayHaveDeletedReadsAsSealed`, `TestAnImportUnderASealStillFailsForANameThatReadsAsRetired`.
