# A long burst of `once` calls put HAProxy behind again

**Found by** a model-run test of [an earlier fix](ramp-capped-a-distant-client.md), with no fault.

**How it showed.** Behind HAProxy, an action of Node's made 5,000 calls of `once` under a rate limit of 100. HAProxy logged sound nodes as down 243 times, and a rival ran the action again.

**Cause.** A package's open batches grew by 128 a second for as long as any waited. Refused ones join the queue again, so that never ended.

**Fix.** In all three packages, the places stop adding up for 5 s after a batch's calls get `429`, and while 256 batches are open. Each 250 ms then has its own 32 places, so stuck batches cannot keep out the others.

The first rule alone mends the case above. The second is for a burst without a rate limit. In one run each of 60,000 calls, HAProxy logged 11 such lines without it, 10 with 512 in place of 256, and none with 256.
A hard ceiling was not chosen, since batches for a stopped group could fill it.

**Tests.** `TestOpenBatchesDoNotGrowUnderARateLimit` and `TestOnlySoManyBatchesPassTheirPlacesOn`. In the first case no node is now marked, and renewals are 2.0 s apart. The Go client and the proxy pass it unchanged.

**Cost.** A client completes about 256 batches in each round trip at most: 1,700 a second from 150 ms away. Just after a `429`, or beside hundreds of stuck batches, a distant one may begin only 128 a second.
