# The other interfaces

The data path was rebuilt for small values in HTTP/2 and the Go client. We then timed every other way in, on small and large inputs,
against the last release. **None had become slower, though a large listing cost the nodes more. Listings and exports had gained least, and were mended. HTTP/1.1 was not.**

## The method

Five nodes with mutual TLS had a core each, and the callers and the proxy shared three more. Names were random, and every answer to a proposal or a wait was checked; listings were only counted.
The data was in memory, since other work kept the disk's flushes at seconds. So no figure here includes a disk.

The machine was crowded, and each figure is of **one run** of 2 to 13 s. Like runs differed by a fifth, and once threefold. Processor time is from `/proc`,
over all five nodes. It includes what an idle node uses, so it is high wherever the caller is the limit.

| | callers | a second: last release | now | nodes' µs for each: last release | now | the caller's or proxy's µs, now |
|---|--:|--:|--:|--:|--:|--:|
| **HTTP/2, 32 bytes** | 2,048 | 17,900 | **70,100** | 278 | **71** | |
| HTTP/1.1, with its handshakes | 512 | 11,500 | 20,400 | 434 | 255 | |
| HTTP/1.1, already connected | 512 | | 29,200 | | 177 | |
| gRPC, unary | 2,048 | 14,900 | 51,700 | 328 | 82 | |
| gRPC, batches of 200 | 16 | 26,600 | 58,600 | 172 | 79 | |
| the proxy, HTTP/1.1 | 512 | 14,400 | 16,400 | 256 | 206 | 95 |
| the proxy, HTTP/2 | 512 | 12,700 | 21,800 | 280 | 155 | 53 |
| the proxy, batches of 200 | 16 | 24,800 | 69,700 | 178 | 63 | 22 |
| HTTP/2, 4 KiB | 256 | 4,300 | 10,900 | 1,117 | 447 | |
| HTTP/2, 64 KiB | 32 | 450 | 1,070 | 11,300 | 4,400 | |
| the Go client, 64 KiB | 32 | 530 | 1,230 | 9,500 | 3,900 | |

One process of each package, from cold, with its own release's nodes. Each cell is calls a second, before and now.

| | one caller | 64 callers | four batches of 500 | 64 KiB, eight callers | its own µs for a call of 64; in a batch |
|---|---|---|---|---|---|
| Python, blocking | 390, 450 | 1,180, 1,850 | 23,700, 39,100 | | 668; 27 |
| Python, asyncio | 460, 460 | 3,270, 3,420 | 29,000, 57,300 | 390, 660 | 312; 15 |
| Node | 450, 760 | 3,160, 4,720 | 24,100, 72,800 | 380, 730 | 347; 15 |
| Java, still compiling | 220, 310 | 1,590, 1,730 | 23,300, 39,200 | 310, 380 | 1,679; 57 |

With nodes and caller on three shared cores, a watch of 30,000 old decisions gave 16,700 a second in Python, 38,900 in Node and 11,100 in Java.

| before the changes below | last release | now |
|---|---|---|
| `verdict --version`; `verdict propose` | 22; 36 ms | 18; 30 ms |
| `verdict list` of 100 slots among 200,000 | 218 ms | 55 ms |
| `verdict list` of the 200,000; the nodes' time for each | 5.9 s; 22 µs | 5.9 s; 30 µs |
| the same with a `--since` that leaves none | 1.5 s | 1.3 s |
| `verdict export` of the 100; of all | 1.0; 5.9 s | 0.4; 3.5 s |
| 200 waits in HTTP/2 for each of 1,000 slots: how many are held | 88,400 | 87,100 |
| from the proposal to their answers, p50 and p99 | 263, 1,140 ms | 22, 138 ms |
| 100 waits of Go clients for each of 1,000 slots, decided twice as fast; all are answered | 1,584, 3,631 ms | 607, 1,952 ms |

## What was changed

Nodes and command shared three cores. Each cell is the µs for a decision at the nodes, and at the command. Each row adds to the one before it.

| | list, small values | list, 4 KiB | export, small values | export, 4 KiB | list in pages of 20 |
|---|---|---|---|---|---|
| at first | 26, 17 | 246, 282 | 19, 23 | 194, 281 | 367, 68 |
| a page's JSON in one pass; excerpts as short as the page, and sorted by pointer | **18, 13** | **159, 185** | **14, 16** | 195, **202** | **118**, 71 |
| an export keeps its connection | 16, 12 | 144, 172 | **10, 10** | **134, 111** | 62, 42 |
| the commands collect garbage less often | 17, **9** | 157, **143** | 12, 9 | 125, **83** | 147, 106 |
| decisions a second, at first | 36,400 | 2,900 | 52,200 | 5,000 | 3,700 |
| and at last | 57,900 | 5,200 | 99,400 | 10,700 | 8,200 |

What is not bold shows the noise. The second row's changes were timed together, but only the last column has short excerpts.

- **An export shook hands for every page.** The operator's commands take a new connection for each request, so that none meets a dead process or shows an old certificate.
  An export now keeps one for a second, and drops it after any failure.
- **A `MarshalJSON` for each decision had its text scanned again,** and an `UnmarshalJSON` twice more.
- **A page of 20 read 1,000 records at each of three replicas.** The question now carries a limit.
- **A large record was copied to be hashed,** which was 17% of what a node allocated with 64 KiB. Without the copy a decision of 4 KiB took 409 and 375 µs, against 443 and 422.
  That is within the noise, and so was 64 KiB.
- **Java's own HTTP client never saw the `413` for 20 MB.** Java 17 shows no answer until it has sent all, and a node discarded only 8 MiB. It now discards 32, and the answer came in 0.4 s.
  A larger or slower body still times out. Verdict's package refuses such a value before it sends anything.

## What failed

**Wrong guess: that HTTP/1.1 is slow because each request makes its own burst.** In [this trial](shared-bursts.diff) the first request to arrive yielded, and then submitted all that had come meanwhile.

| decisions a second, in turn | 512 connections | 40 |
|---|---|---|
| a burst for each request | 29,900, 28,500 | 17,600, 15,900 |
| shared bursts | 27,500, 29,000 | 18,200, 16,200 |

Most likely the outbox already gathers a busy node's writes. In the trial's profile, writes to peers were 6% of a node. The goroutines of `net/http` were 51%, and over half of that was
reading and writing the clients' sockets, with TLS. The proxy in HTTP/1.1 is alike: 77% is in those goroutines, and only 10% in its calls of the Go client.

**Keeping the log's buffers up to 8 MiB, and not 1,** spares garbage, but gained nothing: 3,488 and 3,654 µs for 64 KiB, against 3,541 and 3,419.

## What is left, worst first

- **An overload of 64 KiB values can feed itself.** Offered 2,400 a second, the nodes decided 1,430. Offered 3,500, they decided 320 to 700. Many calls then get no reply within a second, and callers
  that wait only that long send the value again. This is also where [a node closes connections](admission.md): in two runs of five, its log said that memory was short.
  Requests had reserved under 90 MB. The heap had 390 to 680 MB, and in one profile 190 of them were the store's records between checkpoints, which no budget counts.
  It has since been [mended, but for batches](an-overload-of-large-values.md).
- **A package's single call costs it 20 to 30 times what a call in a batch does.** In Python and Java over half of that is in the HTTP library. Calls that are made at once could travel as a batch.
- **One identity's waits stop at some 17,000 a node,** as [documented](../docs/security.md#limits). Each has a goroutine, and counts as 16 KiB.
- **`since` reads every record of the prefix,** at 6 µs each. The feed is the way to follow new decisions.
