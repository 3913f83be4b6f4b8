# One node without a new token ended listings and watches

**Found by** a model-run test of the clients.

**How it showed.** A quarter of the runs of `verdict list` and `verdict watch` were denied, and a proxy denied every one.

**Cause.** The Go client took one `401` as final, and kept to that node for its next request.

**Fix.** As for its other calls, a `401` is final only from most endpoints. After any denial the next request goes elsewhere. The three packages were [mended later](one-401-was-final.md).

**Tests.** `TestAListingOrAWatchIsDeniedOnlyIfMostNodesRefuseTheCredential`.

**Cost.** With five endpoints, a bad credential is reported 0.4 s later.
