# Calls are slow where they overload slow links

**Found by** tests of full links. **This is still open,** and is among the [known issues](../../docs/known-issues.md#on-slow-disks-and-links).

**What is full.** The nodes' network cards. The tests run on a simulated clock, where processors and disks take no time, and offer two or three times what the cards carry.

**What was tried.** Each row is one run of five nodes, with the calls answered and the longest answer. None was kept.

| | 4 KiB at 20 Mbit/s | 16 KiB at 20 Mbit/s | 250 bytes at 3 Mbit/s |
|---|---|---|---|
| as shipped | 2,743 in 1.70 s | 876 in 1.84 s | 910, and 2,097 with `503` |
| the line for the links refuses early, however short | 2,566 in 1.36 s | 835 in 1.59 s | 955, and 2,124 |
| a call waits 150 ms for the links, not 850 | 2,384 in 1.09 s | 782 in 1.37 s | 896, and 2,197 |
| least windows of 16 KiB | 2,463 in 1.83 s | 805 in 1.84 s | 1,848, and 1,518 |
| what the tests ask | 0.22 s | 0.6 s | 2,676 |

The first try refused a call below capacity. The second makes refusals prompt but answers a tenth fewer calls, and it shows that over a second is spent after admission.
The likely cause is that a node admits a call by its own links, while the value's four copies leave by the home's. A home could tell the others how much it takes. That has not been tried.

**A rival that freezes.** The manual said that a frozen rival could get a large value's callers refused for 4 s, late in a duel. It cannot: the wait ends when the rival's connection does, after about a second.
`TestARivalThatFreezesLateInADuelCostsNoAnswer` shows that, with no change to the code.

**Cost.** None.
