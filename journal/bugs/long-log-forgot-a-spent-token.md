# In a long log of `once`, a spent token claimed again

**Found by** a model-run test of chains, as a lead, and shown by another.

**How it showed.** A name had over 400 released runs. A very late copy of a withdrawn begin claimed it, and nobody ran that claim. A token that had released its run could do the same.

**Cause.** A node begins near the end of a long log, and so skipped the record that had spent the token.

**Fix.** A withdrawal has [its own slot](../withdrawals.md). For releases, what the node remembers has a bit for each call in the skipped part, and a begin whose bit is set reads the whole log.

**Test.** `TestANodeThatSkipsTheStartOfALongLogLetsNoSpentTokenClaim`.

**Cost.** 1 KiB for each long log. After a thousand runs of a name, about one begin in nine reads its whole log needlessly.
