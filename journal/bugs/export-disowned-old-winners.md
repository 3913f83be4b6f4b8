# An export of a cluster that was not upgraded yet disowned every winner

**Found by:** a model-run test of the operator's tools.

**How it showed.** The command exported a TLS cluster of disk format 4 with lines like `"owner":"","key":"billing:7"`. After the import, 200 of 200
winners' retries were told that they had lost.

**Cause.** The command decodes each page and encodes it again, and on the way an owner that was not stated became an empty one.

**Fix.** An unstated owner stays unstated, so the import asks for `--joined-keys`. Its message used to tell such an export by its lack of a header.
Followed literally, that would now lead to `--plain-keys`, so it names the disk format.

**Test.** `TestAnExportOfDiskFormat4LeavesTheWinnersTheirKeys`.

**Cost.** None. A file that 0.2.0 has already written this way looks like a sound export of plain keys, so no import can notice it.
