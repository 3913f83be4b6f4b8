# A node died with the reader of its log

**Found by** the review of 0.1.0.

**How it showed.** The programs that read five nodes' standard error had ended. When one node was killed, the other four
logged that, and died of `SIGPIPE`.

**Cause.** Go ends a process that writes to a broken pipe on standard output or standard error, unless it asks for the signal.

**Fix.** `verdict serve` and `verdict proxy` ask for it, and drop the line.

**Test.** `TestANodeOutlivesTheReaderOfItsLog`.

**Cost.** None.
