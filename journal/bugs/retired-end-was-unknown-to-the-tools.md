# A log whose last slot was retired before the backup or the survey was not bridged

**Found by** a model-run test of [the fix before](retired-end-left-a-log-unbridged.md).

**How it showed.** A name of `once` had only `NAME/once/40`, with a result, and that slot alone was retired. After a restore, or a second recovery before the opening, the action ran again.

**Cause.** The tools found the end of a log among the records, and of this one only a marker was left.

**Fix.** An import, a restore and a plan also take a retired slot for the end of a log, and make empty bridges up to it, so `once` refuses the name.
They do so even if an export or a stale disk still has the value, which they used to copy.

**Tests.** `TestALogWhoseLastSlotWasRetiredBeforeTheBackupIsBridged`, `TestAnImportBridgesALogWhoseLastSlotIsRetiredWithoutItsValue`, `TestAPlanBridgesALogWhoseLastSlotIsRetiredWithoutItsValue`.

**Cost.** None.

**A first version decided values that nobody proposed,** as another model-run test found. It went by the marker alone, so the retirement of `fee/once/2025`, which `once` had never used, gave 126 empty decisions.
A log now needs a record of `once`.

**A second version looked only from slot 16 on,** so a log of which only earlier slots were left ran again. To remember every short log would cost a tool memory for each name, and a survey cannot
pick out those with a retired end, since the marker may be on another disk. So the cluster is asked instead: an import inspects the first sixteen slots of such a log, and after a restore or a recovery
the nodes read them. That costs up to sixteen reads for each name with such a marker. A sealed log gets no bridge in this way, but no claim can win there.
Tests: `TestARetiredEndIsBridgedIfAnEarlySlotShowsItsLog`, `TestTheNodesBridgeARetiredEndIfAnEarlySlotShowsItsLog`, and the script `once.txtar`.

**A wrong guess.** A gap that is made by hand and then sealed reads as *sealed* after a recovery. But it did so before, and without any retirement too: the groups had finished the seal, and keep their word.

## What remains

If every record is lost, the log is not bridged, since it cannot be told from `fee/once/2025`.
`TestKnownIssueALogThatIsLostButForARetiredEndIsNotBridged` shows that.

**A fix was built, and undone** (`55498c3f`). Every begin reads the slot of its own withdrawal, so the tools retired `NAME/once/w-` for such a log if nothing was stored there. `once` then answered `410`, and nothing was decided.
But a model-run test imported `promo/once/2025` as retired, and then `promo/once/w-51`, which was dropped with exit 0. That needs no fault, whereas the bug needs the loss of every record of a log.
Whatever a tool does to the name's slots, it does to plain slots of that name too. A slot that no client can spell would be safe, but every begin would have to read it.

A result that was copied before its slot is retired lives on in the copy, and `once` replays it. The answer is the true one, but the value is not erased. No way out was built:

- To empty the copy would change a decision, against promise 1.
- To retire the copies too would delete slots that the order did not name, at every later import and restore of that order as well.
- To copy only a pointer needs a new kind of record, which the clients of 0.2.0 would refuse, and leaves the copies that exist.
- To refuse the order while a copy exists would stop the restore of a backup that has both.

Retiring `NAME/once/` erases all. Any smaller order is [now refused](../once-ends-and-releases.md#retiring-part-of-a-log).
