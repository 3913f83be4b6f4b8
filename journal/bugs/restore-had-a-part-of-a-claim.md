# A restore or an import brought back a part of a claim

**Found by:** a model-run test of backups.

**How it showed.** A claim won twelve names after the backup's time, and the backup recorded only one of two groups. The restored claim held some names for ever, a rival took another, and its retry got `410`.

**Cause.** The feed and an export read each group by itself. No record lists a claim's names, so no tool can complete it.

**Fix.** `claim.Parts` finds such claims for both tools, which load them without their holders and their fate, and print their owners. What is left is an attempt whose claimant has died, so the retry or a rival wins as usual.

The hard part is to leave out nothing that the copy promises to have. A win follows all its intents, so a claim from before the copy's time has them all, and its fate. It can lack some for only three other reasons, and each has a sign that needs no clock:

| the rest may be | sign | |
|---|---|---|
| retired | a retirement of the copy reaches under the names' common prefix, and the fate is there | it stays |
| outside an export's prefix | that prefix does not cover the common one | it stays |
| lost earlier, by a recovery or an import of one prefix | a slot lacks the key with which the copied cluster proposes for claims | it stays |

The first pass adds up each claim's slots in one of a million buckets, so that a whole claim leaves zero. Only the other buckets get a second pass, and memory. A restore's first pass reads only the segments that have claims.
A restore records no progress past a claim that it leaves out, since a later run may have the rest.

**Wrong guesses.** That a short count is enough: the export of a cluster that had once imported one prefix would then have lost holders that were years old. And that the time of the win would tell: it is by a node's clock, and the backup's time by another.

**Tests.** `TestACopyWithAnyOfAClaimsSlotsHoldsAllItsNamesOrNone` tries every subset of a claim's slots. Also `TestACopyKeepsEachClaimThatMayHaveBeenToldBeforeItsTime`, `TestARestoreLeavesOutOnlyALateClaimOfWhichItHasAPart` and the script `import_recipes.txtar`.

**Cost.** Each slot of a claim has a key of 10 bytes in place of 5. Segments with claims are read once more. If a claim is in doubt, they are read a third time, and the tables twice. A backup without claims costs what it did.
The names of a claim that is left out are free, as are those of any other claim after the copy's time.

## What remains

- A recovery or a damaged backup can lack a group's share of claims of any age. To leave those out would free many times more names that were paid for, so their parts stay. So does a part that is imported into such a cluster, which may hold the rest.
- A late claim whose fate is there stays if a retirement may hold one of its names. That includes most claims without a common prefix, once anything is retired. Nothing tells a retired name from a missing one, short of a list of the names in each of their groups.
- Release 0.4.0 did not count a claim's names.

`TestKnownIssueAPartOfAClaimIsRestoredBesideARetirement` shows the second.
