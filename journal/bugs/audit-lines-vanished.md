# Audit lines vanished on a full disk

**Found by** a model-run test of incidents.

**How it showed.** A retirement was in no log, and no loss was reported.

**Cause.** The log counted the lines that its queue dropped, and ignored failed writes.

**Fix.** Both count. The log says how many it lost as soon as it can write again, and `verdict_log_lines_dropped_total` says so at once. A line that was cut is ended before the next.

**Tests.** `TestLinesThatAFullDiskRefusesAreCounted`.

**Cost.** None.
