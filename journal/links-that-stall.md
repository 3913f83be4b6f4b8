# Links that stall

Windows follow the delay of echoes, and a lost packet delays an echo as a queue does. So links that all lost packets passed for an overload, which
release 0.3.0 had not done. [An earlier cure](giving-way.md#links-that-all-stall) took full links for lossy ones in 3 runs of 150, and was removed.

## It is real

That entry doubted that TCP stalls as the test's links do. It does, at more loss. Five nodes with TLS on loopback were offered 3,000 proposals a second for 8 s, in HTTP/2.
From the second second on, `nft` dropped a share of the packets between nodes at random. TCP used BBR. A cell is the calls without a decision, of 23,762, and the median wait in ms.

| packets lost | 1% | 10% | 20% | 25% |
|---|---|---|---|---|
| 0.3.0 | 0, 1.6 | 0, 139 | 120, 395 | |
| windows follow every delay | 0, 1.5 | 7 and 49, 143 and 154 | 7,479 to 10,241, 588 to 1,057 | 14,018, over 3,000 |
| a stall is no queue | | 0, 155 | 284 and 360, 422 and 484 | 4,243, 919 |
| and frames are 10 ms apart | | 0, 28 | 0 and 0, 133 and 210 | 428, 365 |
| or 20 ms apart | | 0, 44 | 4 and 61, 159 and 170 | 1,765, 473 |

A packet on loopback holds 64 KiB. With 1,500 bytes, joining frames saves packets only while a link carries less than about 75 KB a second. We could not measure that.

## The design

`peer/stalls.go` has it.

- **The receiver recognises a stall.** The stamps show that the other node went on sending, and nothing came for 150 ms. Only the receiver's own state can fake that, so it needs no notices from other nodes.
  It asks only whether it had time to spare itself, which its naps show.
- **A second frame must have been sent in the middle of the silence.** A machine that pauses holds up its last frames too, and the windows would otherwise open just as a frozen majority wakes.
  We found that by reading, after the tables here were measured.
- **The frame that ends the silence must be small.** That is probably what the earlier cure lacked. A slow link is silent while a large frame crosses it, and a burst of small calls makes large frames.
- **The delay of a link that stalls is left out, unless it holds enough bytes to explain it.** So a mistake cannot open the windows without bound.
- **Such a link sends few packets.** Each packet may be the next to be lost, and one behind a lost packet gains nothing by leaving early.

## What each part gains

These are on the simulated clock, with one segment in a hundred held up for 200 ms or more on every link. Each figure is the mean of a run of 12,000 calls.

| | runs | answered | 429 | 503 |
|---|--:|--:|--:|--:|
| windows follow every delay | 6 | 6,335 | 5,221 | 443 |
| they follow none, as a bound | 6 | 9,878 | 0 | 2,121 |
| a stall is no queue | 4 | 9,530 | 65 | 2,404 |
| all batches are 20 ms apart, and windows follow every delay | 6 | 11,926 | 60 | 13 |
| both, with frames 10 ms apart | 12 | 11,950 | 3 | 46 |
| **both, with 20 ms** | 120 | 11,979 | 1 | 19 |

So most of the gain is from sending fewer packets, which no earlier design had tried. Release 0.3.0 answered 80 to 94%.
Real TCP did somewhat better with 10 ms, and the simulated links with 20. We took 20, with which fewer runs shed any call.

The test in which small values fill a slow link failed in many runs without the limit on the frame's size. With it, 200 runs of 200 passed.

## What failed

- *The batches' gap can follow the usual queueing of the links.* Nothing changed. Probably that figure moves too slowly, since each of its samples is capped.
- *A window need only shrink once the delay has stood for half a second,* as in CoDel. A third of the calls were still shed. At 500 frames a second the stalls overlap, so the delay does stand.
- *Frames need be held only once a link counts as lossy,* after two late probes. Calls were shed in 2 runs of 12, and ten times as many failed. So a first stall holds them too, for a second.
- *Half as many bytes should count as a full link.* That was no better on stalling links, and was not needed on full ones.

## What is left

- A stall is known only once it has ended. If a node's first lasts over a second on most of its links, it looks like a freeze, and the calls behind it get 429.
  That hit 12 runs of 120, and at most 186 calls in each. Before a second frame was needed it hit 7, and at most 46. The worst run answered 11,316.
- A node whose own work fills three quarters of its cores takes every delay for a queue, as before.
- After a single stall, that link adds up to 20 ms to a message for a second.
