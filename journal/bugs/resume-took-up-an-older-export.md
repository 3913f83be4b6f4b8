# `--resume` took up an older export

**Found by** a tester of the operator's tools.

**How it showed.** An export to a file was interrupted. Much later another to that file failed at once, since its endpoint was down. `--resume` then exited 0,
and lacked 893 of the 2,000 decisions made between the two. After an import, rivals won them.

**Cause.** The partial file is named after the cluster, so it was emptied only once the cluster had answered.

**Fix.** A run without `--resume` first removes every partial file of that output. **Test.** The script `export_resumed` in `cmd/verdict`.

**Cost.** That includes those of another cluster or prefix, and the output's directory must be readable.

## Again, behind a lock

If the older export still ran, or hung, the new one was refused and removed nothing. Once the older was killed, `--resume` went on with its file, and had 14 of 20 decisions.
A refused run now leaves an empty `.outdated` file beside the partial one, and a resumption that finds it begins anew. That costs the older export its progress, if it is interrupted.
`TestAnExportThatWasRefusedIsNotResumedFromTheOneThatHeldItsFile`.

A command line that cannot be parsed is no start, and discards nothing. Its output may be unknown, and a mistyped `--resume` must not cost the file.
