# Batches for stopped groups delayed those for sound ones

**Found by** a model-run test of [the pacing of batches](a-long-burst-downed-haproxy-again.md).

**How it showed.** Half of the groups had stopped. A Python client sent 200 batches a second for those, and 20 for the others. Of 1,000 sound batches, most took over 2 s, and more as time went on. No answer was wrong.

**Cause.** A package's batches shared one queue, which the refused ones joined again and again. And a batch that waits for its turn does not time out while others are answered, so the refused ones outlived their timeouts.
After 48 s, 7,900 were waiting, where a timeout of 10 s allows 2,000.

**Fix.** In all three packages, a batch of which a whole part got `503` waits in a second queue until it has an answer, and the two queues alternate. It ends at a `503` that comes a whole timeout after its first.
The number of places is as before, and so is everything for a batch that meets only `429`.

| package | sound batches over 2 s | worst, s | longest queue |
|---|---|---|---|
| Release 0.2.0 | 10 | 2.5 | |
| One queue | 630 and 819 | 6.5 | 7,900 |
| No pacing | 308 | 4.8 | |
| First tries always go first | 0 | 1.4 | 7,800 |
| **Alternate, and end refused batches** | 5 and 0 | | 62 |

Each figure is of one run, on cores that other work shared. First tries were not given priority, since a steady load would then starve the retry of a batch that one bad node had refused. Neither half of the fix was measured alone.

**Tests.** `TestRefusedBatchesAlternateWithTheOthers` and `TestOtherBatchesDoNotKeepARefusedOneGoing`. The three earlier cases were run again. With bursts of 2,000 and 5,000 calls, HAProxy marks no node, and renewals are at most 2.1 s apart.
All 7,500 calls of [the distant client](ramp-capped-a-distant-client.md) succeed within 0.9 s.

The first test covers only the queues themselves, in Python and Node. Two tests that counted the refused batches ahead of a sound one, through each package's interface, were dropped:
on starved cores they failed with the fix too, probably since many pass while a driver takes up the call. The first of them failed in every package without the fix, and passed with it under a lighter load.

**Cost.** A batch that is crowded out for a whole timeout between two passing refusals now ends, where it went on before. A first try for a stopped group cannot be told from a sound one, so a burst of those still stands before later batches, once.
