# An election repeated its terms after an import

**Found by:** a review of what the manual admits.

**How it showed.** An election began after an export, and gave the terms 1 and 2. In the cluster that imported the export, it gave 1 and 2 again, so the fencing numbers fenced nothing.

**Cause.** A term jumps if the election's last entry is of another cluster, or if the map says that the cluster was restored or recovered. An import left no such mark.

**Fix.** Before it loads an export of another cluster, `verdict import` has the map note that. It is the state of an opened restore without a source, which the nodes of 0.4.0 read too. Rows without a header leave no mark.

**Test.** The script `import_recipes.txtar`.

**Cost.** One version of the map. Every new election in that cluster begins at a term of sixteen digits, as after a restore.

## Why a chain still repeats numbers

Numbers that were lost from a chain's end are given out again, as a lost slot can be decided again. A copy that lacks the last ten entries is the very same as the copy of a chain that ended there.
So whatever is done for the first is done for the second: a jump would leave a gap in a chain that has lost nothing, and a refusal would stop it. Only the owner's records can tell, and `append --after` takes those.
