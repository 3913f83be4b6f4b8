# Two cores at the peak

## The problem

An audit found its five two-core machines 60 to 85% busy at the peak with TLS and no fault, so they had little to spare
after an outage. We ran its load (HTTP, gRPC, batches and the Go client, mixed) on five such machines at `ddfa012`.
These were 40 to 64% busy; the fastest and the slowest differ that much at the same work. `perf record -a` on one:

| share of the machine | |
|---|---|
| 26% | the node: 7% in net/http's connections, 5% in the flusher, 5% in socket calls, 5% in Go's scheduler |
| 12% | the tunnel that carries the virtual network |
| 7% | the kernel's threads for the disk |

For 3,000 decisions and 1,500 requests a second, a node made 6,500 writes and 11,000 reads, half of which found nothing.
Its machine passed 21,000 packets and switched threads 57,000 times. Neither the collector nor the replica stood out:
allocation was 1%.

## What was tried

Ten seconds a run on a new store, one run after another. "Busy" is the mean of the five machines.

| the audit's load, one run each | busy | the node's process, of one core | packets a second |
|---|---|---|---|
| `ddfa012` | 54% | 50% | 21,100 |
| `a1e03ed`, with [its own log](the-cheapest-flush.md) | 56% | 52% | 21,300 |
| that, with notices that wait | 56% | 51% | 21,000 |
| that, with two threads and not four | 56% | 53% | 21,500 |
| **that, with connections lent back and no pings from gRPC** | **50%** | **45%** | **19,700** |

| `verdict bench peak` over HTTP with TLS | busy | proposal p50, ms | p99 |
|---|---|---|---|
| `ddfa012` | 46% | 7.3 | 12.1 |
| `a1e03ed` | 45%, 42% | 6.9, 6.8 | 11.8, 10.6 |
| notices that wait | 46%, 43% | 6.8, 7.3 | 10.9, 20.2 |
| two threads | 46%, 46% | 7.1, 7.5 | 18.2, 24.6 |
| a budget of 3,000 writes a second, not 7,500 (on `d4c644d`) | 36% | 8.8 | 14.4 |

- **Connections lent back** (kept). One health check or batch used to move a connection to net/http for good, so a pool
  that mixed them in ended up there altogether. Now the fast path takes over again whenever net/http waits for its next
  request (`port/handover.go`).
- **Fixed windows for gRPC** (kept), so that it does not measure the link with a ping for nearly every call. The two
  were timed only together.
- **Notices that wait** (`087f259`, removed by `3364b23`). A third of all messages tell the other seats a decision, and
  nobody waits for them but readers. They were held for up to 2 ms, for another write to carry. See below.
- **A smaller budget of writes** (not kept) is the only large lever: a fifth of the machine's work for 2 to 3 ms on
  every wait. The outbox already pulls it when calls queue, which is when the slack is needed, so we left the healthy
  wait alone.
- **Asking only a majority** had [failed before](the-main-job-step-by-step.md), and heartbeats already ride on other
  frames.

Notices that wait did help five nodes on 12 cores, where no write is ever held. Three runs in turn, p99 in ms:

| | at once | waiting |
|---|---|---|
| processor seconds for all three workloads, the load's included | 182, 177, 180 | 169, 167, 165 |
| proposals, HTTP | 3.1, 2.8, 3.3 | 3.2, 2.9, 2.7 |
| proposals, Go client | 2.9, 2.7, 2.7 | 2.4, 2.6, 2.3 |
| reads, HTTP | 2.1, 2.0, 2.2 | **3.0, 3.0, 2.9** |
| proposals with a node frozen, Go client | 4.3, 4.1, 3.4 | 3.4, **5.0, 4.9** |

That is a saving only where cores are plentiful, paid for by readers and perhaps during a failure, so it went.

## Wrong guesses

- *"A third of the messages is a third of the packets."* On the small machines the count did not move. Their notices
  seem to share packets with other messages already.
- *"Four threads on two cores must be spinning."* Two were no cheaper, and doubled the p99.
- *"Our own log saves two wake-ups a flush, which must show here."* It saved 5% on 12 cores, and nothing that we could
  see on two.
