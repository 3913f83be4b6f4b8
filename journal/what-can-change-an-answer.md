# What can change an answer

[One timer outside the core](whom-a-catch-up-waits-for.md) gave two winners, while the architecture said that timers cost
only time. So we read the rest of the node, and asked of each timer, limit and cache: if it fires at the worst moment, or
never, or holds the wrong thing, is a client told something else? This is a reading, by one person, and not a proof.
The HTTP layer and the Go client were being rewritten, and are left out.
[The architecture](../docs/architecture.md#what-is-trusted) lists what is trusted as a result.

## Mended

| where | the wrong answer | now |
|---|---|---|
| the cluster file | Nodes compared its placement only with each other. With the same edit on all five, such as the old id pasted into a file with more groups, slots hashed to groups that had never heard of them: 48 of 100 decided slots were won again. | Each store keeps the map from its first start, and a node refuses a file that disagrees. |
| the mark | It expired at a reboot, so five volumes that failed to mount founded the cluster again. | [An expired mark](evidence-of-a-current-disk.md#wrong-guesses) still exposes an empty or old disk. |
| salvage | `accept-loss` took another node's copy for complete while that one was still reading its damaged files. We first left this, and told the operator to wait for a line in the log, which [was not enough at first](auditing.md#a-hostile-reading). | [The core waits](whom-a-catch-up-waits-for.md#an-accepted-loss-moved-into-the-core). |
| export | With endpoints of two clusters, as during a move, a timeout took it to the other cluster. It ended with exit 0 and the wrong decisions. | Each page names its cluster. |
| import | `encoding/json` turns a lone surrogate, which Python writes for a byte that is not UTF-8, into U+FFFD, and takes the last of two `value`s. Other bytes were decided, and two names could become one. | Such a line is refused. |

## Sound, and why

| | what could go wrong | why it does not |
|---|---|---|
| flusher: the lazy delay, the backlog limit, the pause after a long flush | a reply leaves before its write | They choose when a flush begins, or drop a message. `EndFlush` follows only a commit that succeeded. A full disk is retried only if nothing was staged, and any other error ends every replica. |
| the store's write cache | a stale record | Only writes fill it, and a write too large to keep clears its slot. It lags Pebble only during a flush, when the replica still reads its own batch. |
| the Bloom filter | a stored slot called new | A slot is added before it is written. After a start the filter is used only once the stored lists add up to the group's count, or a scrub has matched the digest. A full filter only sends more reads to Pebble. |
| pinned records, and reads of the disk that are set aside | a slow read overwrites a newer record | The pin comes first, each flush replaces it, and a read fills only a pin that is still empty. A read that is shed is a refusal or a lost message, never "no vote". |
| pages that are filled in later | a page lacks what its header vouches for | Records only grow while a replica runs, and the page is dropped if the replica has stopped. |
| limits on a page, the pruned change log, a sketch that does not decode | a copy ends early | Each falls back to a longer way. `End` needs the cursor at the head, with the head's digest. |
| repair's budgets | replicas differ for longer | They delay a fetch, and so the discovery of [a conflict](a-slot-decided-twice.md). |
| retry timers, yielding, expiry of requests | a round is repeated or dropped | The checker allows a timeout or a cancellation at any moment. |
| forwarding's ids, hedges | a late reply answers another request | Ids count up from a random 64-bit start in each process, and end with their call. Every attempt of a call has the one key. |
| waiting reads | "undecided" from a poll that began earlier | A poll ends a wait only with a decision, a conflict or a refusal. "Undecided" is the waiter's own read. |
| members: polls, surveys, gossip | a seat has two holders | Only decided maps spread. The timers choose when the next is proposed. |
| reclaiming a seat's old records, once every holder has made a full copy since it was asked | the last copy goes | No replica runs on them, and the header says "behind" in the same commit. They are a last resort, and no quorum counts them. |
| export: asking spare replicas after 250 ms, page sizes, `--resume` | a gap | A page needs a majority whatever the timer does, and ends where its shortest excerpt does. |

To see whether the tests guard these arguments, we broke nine of them, one at a time: in the cache, the filter, the pins
(three ways), the flusher, late pages, forwarding's ids and the boot id. Two breaks passed every test of the node: replies
released after a failed flush, which the store's own failure usually overtakes, and a page sent after its replica had
stopped. Each now has a test.

## Left, and known

- **A digest is a sum of 128-bit hashes.** That is safe against chance, but colliding sets can be computed. That is [mended](bugs/colliding-digests.md).
- **A cluster file with a later version was believed,** if its fingerprint and number of groups fit. That is [mended](bugs/edited-cluster-file.md).
- **Random ids repeat if a process is cloned,** as by a snapshot of a machine's memory. That is already listed as undetectable.

## Wrong guesses

We began with the caches and the flusher, which are the cleverest parts, and found no fault in them.
The first four holes were all in input that is given once and so was never doubted: a file, a
path, a list of endpoints, a line of JSON.
