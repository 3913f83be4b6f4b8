# An export lacked decisions, and exited 0

**Found by** the review of 0.1.0.

**How it showed.** A second `verdict export --output FILE` was started beside the first, and interrupted. The first said
"Exported 100000 decisions", and its file lacked 53,961.

**Cause.** Both wrote to one partial file, which the second cut to nothing.

**Fix.** A lock refuses the second. Since `rm` and older releases heed no lock, the export also moves its file to a name
of its own, and compares it with what it wrote before giving it the final name. Two siblings: runs of `verdict certs` in
one directory now take turns, where each could undo the other's change of rights; and an import fails if `--skip` goes
past the end of its input.

**Tests.** `TestAnExportToAFileIsCompleteOrFailsWhateverRunsBesideIt`, `TestCertsThatRunAtOnceEachLeaveTheirIdentity`,
`TestAnImportThatIsToSkipMoreLinesThanThereAreFails`.

**Cost.** An export reads its file once more.
