# Full links collapsed the cluster

**Found by** the review of 0.1.0.

**How it showed.** Five nodes had 100 Mbit/s each. Twenty callers with values of 64 KiB got 70 decisions a second, and a hundred got 8, with no `429`.

**Cause.** Admission counted calls and no bytes, so seconds of data queued in each connection. Then every timer fired: calls went to a second
replica, rounds sent their values again, and repair fetched what was still in the queues. Heartbeats waited behind all that, so links were given up.

**Fix.** Each link has [a window](../../docs/architecture.md#answering-in-time), sized by what it has lately delivered, and calls wait for room in it.
It uses the echoes that frames always had, so the protocol is unchanged. The hundred callers now get 77 a second, and small calls beside them are all answered.

What else was tried, on a simulated clock, at twice the capacity of 100 Mbit/s:

- A queue of 200 ms kept the throughput, but 3% of the answers that were begun came too late. With 100 ms none did.
- A least window of 128 KiB had links of 10 Mbit/s taken for dead.
- Frames that left in one tick of the clock shared a stamp, so that one echo stood for several, and the window grew. Each now has its own.

**Tests.** `TestFullLinksDoNotCollapseTheCluster` has the case, on real processes. `internal/node/links_test.go` has its variants on a simulated clock: groups of three,
one node for all callers, reads, one slow link, long links, and recovery.

Three of them failed by chance at first:

- With all callers at one node, about one run in fifty. Its links filled by turns, so it took one for slow and ran the round itself, which costs its card eight copies and not one.
  It now passes over a link only if a majority's are clearly free. The test is unchanged, and its worst of 130 runs has 68 answers where it wants 56.
- The check of a second after an overload, in one run of twenty. That was the test's fault: its slots were drawn at random, and they miss its 256 ms as often with no overload
  before. Their homes now take turns, which takes 80 ms off the usual longest wait, and the limit is lower by 75 ms.
- `TestALinkIsNotTakenForDeadWhileALargeValueCrossesIt`, in one run of forty. A frame's progress was counted in steps of 16 KiB, too coarse for a shared card. Every read now counts, and 414 runs passed.

**Cost.** A large message costs a checksum and an entry in a map, and every 16 KiB of them an echo. An idle link starts at 64 KiB for each round trip and doubles,
so a burst of large values over a long link takes a few round trips more. A route that becomes longer while its connection lasts is taken for a full link for a second, and
after that a load of large values that rises quickly over it may still lose a few calls in a hundred.
A node whose link is too slow for the load misses decisions, and copies them later. While a majority's links are full, a lost message is repeated after 1 s and not 0.5.

**Still open.** Under a lasting overload the calls that are served wait in those queues, so they are not prompt. Small messages have no window, and hold calls back only
from 128 KiB in flight, which is too late on a link of 5 Mbit/s. A lower mark would also be reached when it is the processor that is behind, and we have not measured that.
At 2 Mbit/s, four copies of the largest value take most of a call's time to leave a node, so no try of that one proposal ends
(`TestKnownIssueOneLargeValueFillsAVerySlowLink`). The links [no longer break](slow-frame-broke-its-link.md), but each try rewrites the record, and a catch-up copies it each time.
A simulated run with 0.8 Mbit/s for each machine showed it first. The simulator now gives each connection a speed of its own, which is kinder than a shared card.
It still meets the case: of 200 seeds that were all given such links and values, one had not caught up after a minute.

A later try at the first two kept nothing. Each row is of two to six runs of the tests below.

| change | result | why it was not kept |
|---|---|---|
| A call waits 50 ms for the links, and not 850 | At twice capacity the longest answer takes 660 to 780 ms, and not 1.8 s. | It would refuse bursts, and callers with a fixed pool, that are now served. |
| That, with a queue of 25 ms and a least window of 16 KiB | 420 to 770 ms, and a sixth fewer decisions | A link that idles between echoes wastes more than it spares. |
| Small messages hold calls back from 16 KiB in flight | At 3 Mbit/s, 1,900 to 2,200 answers in place of 1,000 | The test wants 2,676. |
| From 32 KiB. Besides, a small call waits for the link to its home, is let go sixteen at a time, and 16 KiB in flight keep the distance from growing | 3,500 to 4,650 answers, and under 340 failures | A route that grows longer under load would stay at 32 KiB a round trip, less than the peak needs at 300 ms. That is likelier than such a link. |
| The same, but the distance may grow | 2,000 to 4,200 answers | The queue passes for distance, every other second. |
| Calls are held back only once an echo is later than any distance | 1,200 to 2,200 answers | By then the queue holds over a second. |

An overload of the processor is [as it was](../admission.md#twice-capacity-with-tls).
`TestKnownIssueAtTwiceCapacityTheCallsThatAreServedAreNotPrompt`, `TestKnownIssueCallsWaitLongAsAnOverloadBegins`, `TestKnownIssueSmallValuesOverloadAVerySlowLink`.
