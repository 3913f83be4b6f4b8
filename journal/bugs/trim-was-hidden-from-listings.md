# Listings and the feed did not say what a trim had deleted

**Found by** a model-run test of chains.

**How it showed.** After a trim under a sealed prefix, `list --digest` gave another count than the seal, and the feed called itself complete. Neither named a retirement, so a trim looked like a loss.

**Cause.** Both left out a trim's span for every caller, because a Go client of 0.3.0 could not parse it.

**Fix.** The exception is gone.

**Tests.** The script `chain.txtar`.

**Cost.** A Go client of 0.3.0 fails on a listing or a feed that covers a trimmed chain. Clients of 0.4.0 read it.
