# The tail at 30,000 a second, and a node that returns

**Problem.** On five nodes of one core, `peak --pin --tls --go-client --rate 30000` had a p99 of 10 to 23 ms, and now and then of 200. After a killed node returned it was over 100.
The aims were 20 and 50, and twice the rate flat out. **The tails now meet their aims. The rate flat out has not moved.**

## Result

Four runs of each in turn, on a quiet machine of 32 cores. The new `verdict bench` and its Go client drove both, through `--binary`. The later commit also has sealing, the feed and healing.

| | `7918b787` | `89fc5af6` | aim |
|---|---|---|---|
| p99 at 3,000 a second, ms | 3.1, 3.8, 3.1, 3.0 | 2.7, 2.8, 3.2, 2.9 | no worse |
| p50 at 30,000 | 6.2, 5.2, 4.1, 3.6 | 2.3, 2.2, 2.2, 2.7 | |
| p99 at 30,000 | 29, 16, 12, 11 | **6.5, 6.3, 6.0, 6.5** | 20 |
| the same, after a node dies | 22, 26, 21, 28 | 15, 7, 9, 12 | 50 |
| and after it returns | 660, 455, 86, 105 | **18, 17, 20, 19** | 50 |
| flat out through the Go client, thousands a second | 107, 113, 113, 115 | 107, 117, 117, 107 | 200: **missed** |
| the same with four cores and 8,192 callers | 245, 248, 250, 249 | 235, 262, 270, 248 | three times one core: **missed,** at 2.3 |
| bytes that a node allocates for a decision at 30,000; one run | 1,072 | 689 | |

## What each change gained

Each row's runs were made in turn, but the rows ran on different machines, so compare only within a row. Times are in ms.

| | | without | with |
|---|---|---|---|
| all the TLS records that have arrived are one batch | p99 | 12.6, 12.1, 12.2 | 9.1, 7.9, 12.9 |
| | p50 | 4.4, 4.2, 4.1 | 3.6, 3.2, 3.3 |
| a gap of at least 0.4 ms | p99 | 9.1, 7.9, 12.9 | 6.8, 7.0, 8.0 |
| the same only while traffic is dense, on a slower host | p50 | 3.7, 6.3, 4.5 | 3.7, 3.8, 3.4 |
| | p99 | 9.7, 16, 12 | 20, 14, 9.3 |
| the generator touches its memory first; runs of 1 s | p99 | 6, 5, 52, 31, 10, 29, 353, 39, 54 | 6, 6, 5, 8, 9, 9, 6, 19, 11 |
| a ration on a voter's copying; one crowded run at 20,000 | p99 after the return | 933 | 63 |
| a rest after each full page | the same, at 30,000 | 50, 25, 41 | 81, 32, 24 |

- **Batches did not grow with the backlog.** `crypto/tls` returns one record at a time, though it may hold dozens. So each write of a client and each frame of a peer was a batch of its own, with up to four
  writes, however far behind the node was. Only the gap, which begins once round trips take a millisecond, ended that. HTTP/2 already took a socket's read as one batch.
- **The worst p99s were the generator's.** In two such runs that we logged, all of the slowest 1% fell in the first 200 ms. The generator took 6,000 to 12,000 page faults in the first 100 ms, and a fresh page costs 3 to 15 µs on these
  virtual machines. This mends the measurement and not the product. A new node still takes 1,200 faults in that time, and one later run in some thirty had a p99 of 101 with a late generator.
- **A node that returns with a current disk votes at once, and its callers come back at once.** It also asked for up to 32 pages at a time, and the callers queued behind those. With the first ration each page woke a pass over all groups,
  which took 17% of the node, so the groups now wait in a line. The rest did not show its worth in three runs. It stays since it bounds the share of the core, and one crowded pair gave 43 against 32.
  **The price** is a slower copy: after an outage of 5 s at 24,000 a second it had not ended 5 s later, where at 20,000 it used to take 3.3 s. Until it ends the node runs both phases. A copy that a vote, a seal or a move waits for is not rationed.
- **Garbage.** A collection marks for 15 to 40 ms of a busy core's time, and up to three quarters of the slowest 1% meet one. The log's zeros, the manifest, the sums and the flusher's lists are now used again.
- **A checkpoint sorts words and not names,** which took the sort from 2.0% of a node to 1.2%. No run of whole nodes can show so little.

## Where a decision's time goes

Shares of a node flat out, by `perf`. One per cent is about 0.43 µs of a decision. Sealing, the feed and healing together show as under 0.5%, while none is in use.

| | % |
|---|--:|
| a replica's steps: votes 8, of which the tables' filters 4; marks 5; counting 3; the rest 3 | 19 |
| decoding, locks and effects around those | 8 |
| prefetching for them | 7 |
| reading peers' frames; the writes and answers that they cause | 4; 3 |
| the flush: encoding 5, applying 4, the sync 3, releasing 5 | 19 |
| the client's stream: the home's first step 9, the gate 3, sockets 4 | 16 |
| checkpoints; merges; digests | 7; 4; 5 |
| the scheduler, timers, the collector, repair and the rest | 8 |

No part is large. The 200 hottest instructions, most of which wait for memory, are 37% together. Half the time would need a design like the mock-up's, in which a slot is not a record, a write and an entry at each replica, twice over.

## What failed

[The patch](batches-that-grow-trials.diff) has most of these.

| flat out, µs a decision | as it was | changed | |
|---|---|---|---|
| only two others are asked to vote, and the last two are sent the decision | 53.9, 43.9, 41.0 | 51.5, 46.2, 43.1 | The peak's p99 went from 3.3 ms to 5.1, 3.7 and 3.9. |
| gaps of up to 4 ms, by the smoothed round trip | 53.9, 43.9, 41.0 | 49.4, 43.8, 42.3 | |
| `877dfe0f`, which was thought a tenth faster | 43.0, 43.5, 44.5 | 41.9, 46.7, 41.7 | It had run on another machine. Its p50 at 30,000 was indeed lower, 2.9 ms against 4.2. |
| 10 groups; four times the callers. One crowded run each | 65, 55 | 67; 58 | Both bound what one message and step for many slots of a group could gain. |
| a build with PGO | 53.9, 43.9, 41.0, 43.0, 43.5, 44.5, 47.7, 54.6, 49.4 | 47.7, 41.1, 42.0, 39.7, 43.8, 39.4, 45.2, 53.2, 42.5 | See below. |

**PGO does gain about 6%.** But with a `default.pgo`, `go test ./...` compiles every dependency of the command a second time, which took four and a half minutes of processor. A profile for releases alone would avoid that,
but would ship a binary that the tests have not run. [Releases now use one](the-last-per-cents.md#a-profile-for-releases).

| p99 at 30,000, ms, against 37, 15 and 135; the large ones are probably the generator's start | |
|---|---|
| logs that are written beforehand | 17, 15, 27 |
| the gap by the smoothed round trip alone; no gap | 14, 12, 24; 152, 14, 26 |
| a time slice of 0.3 ms; no `SCHED_BATCH` | 14, 13, 90; 65, 19, 210 |
| a thread for the flusher, which may preempt the others | 15, 13, 18 |
| pauses in the digests; one thread | 14, 16, 14; 15, 14, 14 |

Nor did these show a gain later: yielding to other goroutines before a write (8.8, 9.7, 7.0 against 9.1, 7.9, 12.9), a timer with microseconds for the gap, and sending a checkpoint's files to the disk piece by piece
(20, 14, 9.3 against 11, 17, 11). At the peak, a gap of 0.2 ms by that timer gave 3.6, 4.0 and 4.6 against 3.8, 3.8 and 4.0.

## Wrong guesses

- *"A reader that is behind finds more in each read, so batches grow by themselves."* Not above TLS.
- *"The fourth and fifth replicas' votes are a tenth of the work."* Leaving them out saved nothing, and fewer were decided.
- *"Voters leave half of a stream's credit, and that protects callers."* The credit counts a page as late only after 250 ms.
