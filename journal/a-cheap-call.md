# A cheap call

A decision is to cost 45 to 70 µs over five nodes, of which 10 are for a call's way from the gate to the replica and back. That way had a closure, a
context, a timer in a heap, an entry in a map, and five locks that all cores share, for each call. All figures here are from a heavily loaded machine.

## In the node

- **A call lives in a place.** Admission bounds the calls at work, so a node makes that many when it starts. A call that waits is a value in a slice.
- **A tag finds it again.** The tag is the place's index and a count that rises with each call, from a random start. It goes to the replica, here or on another node, and
  comes back with the answer. So there is no map of forwarded calls, and a replica's asker is one object for all of a node's calls.
- **One timer looks at all places,** every 4 ms while any is taken. It reads one word for each.
- **Calls move in bursts.** A burst reads the clock once, checks a credential once, and takes admission's lock once.
- **A win comes back without its value,** which the call still has.

With batches over HTTP at 87 µs a decision, `perf` gives the gate, the call, admission and the hop 6% together, or about 5 µs. Of that 1 µs is the look at
the node's own replica before a proposal is forwarded, which spares a retry or a late rival its hop. Reading the JSON takes 2.7 µs more.

We had planned a copy of the counters and of the places for each core. Counting takes 0.5 µs and admission's lock is held for 0.1, so neither was built.

## The Go client

`BenchmarkPropose`, in µs of wall time for a call, with the stand-in for a node on the same cores:

| | three cores | eight | allocations |
|---|--:|--:|--:|
| before | 4.9 | | 18 |
| one list in place of a context and a timer for each default timeout, one allocation for a call and its first attempt, and callers woken after the lock | 3.5 | | 10 |
| the same, later, on a busier machine | 4.9, 4.8 | 5.5, 5.4 | 10 |
| and only the first of some arrivals waits for the lock | 4.0, 4.1 | 3.5, 3.9 | 10 |

A batch had a goroutine and a timer for each call under way. It now begins 64 under one lock, and takes 1.8 µs a call.

## The other interfaces

Five nodes with TLS and the caller shared three cores. Times are in seconds, one run each. A large value has 64 KiB.

| | before | after |
|---|--:|--:|
| `read_many` of 6,000 large values: Python, Node, Java | 11.3, 7.6, 6.6 | 6.0, 5.9, 7.0 |
| 100 large values over a link of 8 Mbit/s, with a timeout of 5 s | fails | completes |
| `list` of one slot among 200 groups | 0.24 | 0.07 |
| `export` of one slot; of 50,000; of 300 large values | 0.92; 2.2; 2.6 | 0.34; 0.97; 1.2 |
| `list` of 50,000; `import` of 50,000 | 0.96; 4.1 | 0.97; 4.1 |
| the proxy: 50,000 reads in HTTP/2; in HTTP/1.1; 6,000 large values | | 0.83; 1.7; 1.4 |
| 20,000 proposals; the same with a wait for each, until the last has woken | | 0.57; 0.89 |

**The worst gap was the size of a batch's answer.** A thousand reads could be one answer of 87 MB, and a batch's timeout begins anew only with a whole answer. On a slow
link or machine it never got one. A client cannot know the sizes beforehand, so it now states how much it takes, and the node leaves the other results out, as it did in gRPC.
Python and Node also gave each stream only the default window of 64 KiB, which is a round trip for each large value.

Listings and exports asked one group after another, so a small prefix cost a round trip for each group. They now read up to eight and four groups ahead.

Letting an import have 512 proposals at work, and not 128, changed nothing where processors were the limit. It is kept for slow disks, on which a batch then takes two rounds and not eight.
An import still reads each line's JSON four times, and runs at half the speed of a batch.
