# An import bridged logs of `once` before the restore had ended

**Found by** a model-run test of the operator's tools.

**How it showed.** A restore asked for the import of one slot, `j/once/20`, that had been decided twice. The import also copied it into `j/once/4`. The restore
could then never load the real decision of that slot, and the cluster could not be opened.

**Cause.** Only the restore left the bridges of a closed cluster to its opening.

**Fix.** The import does so too. It therefore reads the cluster's map before its first line.

**Tests.** `backup.txtar`.

**Cost.** With no cluster in reach, an import waits for its timeout before it reports a mistake in its file.
