# A burst of batches puts HAProxy behind

**Found by** reading [the fix for `once`](a-burst-of-once-calls-downed-haproxy.md), which paces only Verdict's own clients. **It is open.**

**How it shows.** Go's stock client sent 900 batches without a key at once. HAProxy had one thread, and shared three cores with the nodes. In three runs of three it took every node for dead.
Half of all the batches got `502` or `503`, and proposals beside them took up to 16 s.

**Cause.** Each open batch takes a connection to a node. The handshakes make HAProxy's checks time out.

**No new fix was tried.** Each small one is known to be worse. On [shared connections](../balancers.md#options), one caller who takes no answers stops everybody. With a `maxconn`, one tenant's paced batches keep out the others'.

**Test.** `TestKnownIssueABurstOfBatchesPutsHAProxyBehind`. **Cost.** None, since nothing was changed.
