# A resumed import hid the conflicts of its first part

**Found by** a tester of the operator's tools.

**How it showed.** An import printed a conflict and was interrupted. Run again with the `--skip` that it advised, it exited 0, which says that every slot is decided
as in the file. With `> conflicts.txt`, as in the manual, the second run also emptied the list.

**Cause.** The advice counted every line that had been answered.

**Fix.** It ends before the first batch that had a conflict. **Test.** The script `import_resumed` in `cmd/verdict`.

**Cost.** After a conflict, a resumed import sends the later lines again.
