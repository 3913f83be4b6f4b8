# Large results of `once` kept out the renewals of other runs

**Found by** a model-run test of the clients.

**How it showed.** 300 runs of one Node client ended together, each with a result of 64,000 bytes. Another run, with a time of 6 s, lost its claim, and its action ran twice at once.
It took a link of 20 Mbit/s or a `rate` of 100, and no fault.

**Cause.** Renewals went ahead of other calls, but not of other records. The three packages sent all records over one connection, where only the Go client had two.
A node had one limiter and one intake for them all, and each such result counts as 16 calls.

**Fix.** In each package, records of over 1 KiB have connections and a retry budget of their own. At a node they have their own limiter and intake.
A small record is charged to the large ones' limiter too. Two independent limiters would have given an identity twice its rate.

**Tests.** `TestLargeResultsShareNoConnectionWithClaimsOrOtherCalls` and `TestRenewalsPassLargeResultsAndBothKeepToOneRate`.

**Cost.** A client that records large results has one more connection to each node, and its first such result waits for a handshake. Large results get only what small records leave of the rate.
