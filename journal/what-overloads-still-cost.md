# What overloads still cost

This sets all the goals for overloads and slow machines side by side, and gives the cause of each miss. [Links that stall](links-that-stall.md) and [the other sets](sparing-the-other-sets.md) have entries of their own.

## The table

The nodes of 0.3.0 and today's ran in turn three times, with mutual TLS and data in memory, always under today's benchmark and Go client. They had twelve cores of a machine whose other twenty were full, and a healthy p99 drifted by a factor of three.
Today's build was `bdf1c297` in the first turn and `f16bea6c` in the third, with one between them in the second. The restarts all used the last. No answer was wrong. Waits are p99s in ms, and the median of three or four seconds unless a row says otherwise.

| scene | 0.3.0 | now | goal | |
|---|---|---|---|---|
| three nodes freeze for 4 s or 20 s: late for promise 4 | none | none | none | met |
| 4 s: healthy, and 7 s after the thaw | 72, 35; 11, 12; 15, 24 | 12, 34; 5.5, 5.2; 6.0, 10 | twice | in two of three |
| 20 s: the same | 35, 69; 10, 13; 17, 20 | 12, 33; 4.4, 11; 6.1, 15 | twice | missed |
| the other set, at a client with a core of its own: healthy, and the worst second until 3 s after the thaw | 16, 33; 4.5, 53; 11, 29 | 4.3, 29; 2.6, 12; 9.5, 10 | twice | in one of three |
| the same in the crowd's process | 17, 336; 4.1, 309; 8.4, 258 | 4.2, 303; 2.4, 272; 10, 173 | twice | missed |
| HTTP/2: capacity, thousand a second | 15; 12; 12 | 21; 29; 22 | | |
| decided at three times that, % | 46; 37; 35 | 87; 57; 79 | 90 | missed |
| at ten times | 28; 31; 33 | 80; 50; 65 | 60 | in two of three |
| normal after three times, s | 3.6; over 4; over 4 | 2.0; 2.0; 0.4 | 1 | missed |
| after ten times | 3.8; over 4; over 4 | 0.4; 1.4; 3.3 | 1 | missed |
| Go client: capacity | 21; 27; 17 | 27; 27; 31 | | |
| decided at three times, % | 72; 61; 67 | 121; 99; 105 | 90 | met |
| at ten times | 70; 50; 89 | 114; 91; 104 | 60 | met |
| normal after either, s | 2.1 to 3.5 | 1.6 to 2.8 | 1 | missed |
| a node shares its core with three busy loops: healthy, and then | 1.2, 14; 1.2, 14; 2.5, 16 | 1.2, 1.1; 1.1, 1.2; 2.4, 1.7 | twice | met, but for the first second: 5.9; 3.5; 3.2 |
| two of five are dead: healthy, and from 5 s on | 1.0, 3.1; 1.2, 5.6; 3.3, 5.6 | 0.9, 1.0; 1.0, 1.1; 3.6, 4.4 | 1.2 times | in two of three; two further runs had 0.6 and 1.7 times |
| the worst second after their return | 18; 17; 27 | 6.2; 9.3; 16 | twice | missed |
| a rolling restart behind Traefik: calls that fail | 138; 251; 323 of 11,000 | none of 18,000 | none | met |

The freezes had 400 Go clients, 4,000 slots a second and two cores for all nodes. In the surges five nodes shared one core, with 3 s of the surge between loads of 30%. The last rows had a core for each node, and 8,000 slots a second.

In one more run, 4,000 Go clients in six processes offered 10,000 slots a second to nodes of one core. From 4 s after the thaw of a freeze of 4 s, none of their proposals took over 2 s.

**The surges are milder than their names.** The benchmark keeps at most 50,000 requests open, and did not send the rest. At ten times it left a quarter to four fifths unsent, and with the Go client a third even at three times. In the second turn in HTTP/2 it was itself up to a second late.
The Go client's shares pass 100 because a capacity is that of 2,048 callers, who make smaller batches than a surge does.

## Why each is missed

**The share in HTTP/2 is bound by the cost of a refusal.** We sampled the five nodes 2,000 times a second, flat out and in a surge of 75,000 calls a second.

| per cent of the core | flat out, 20,000 decisions a second | in the surge, 15,200 |
|---|--:|--:|
| other nodes' messages, flushes, and starting calls | 57 | 44 |
| reading and writing HTTP/2 | 15 | 27 |
| repair and the timer of admission | 3 | 6 |

A decision costs the same in both, about 29 µs in the first row. So no work is repeated or wasted. A refusal costs about 2.8 µs, roughly a quarter each for the headers' code, the socket with TLS, the answer, and the frames.
That is an eighteenth of a whole decision, which allows 88% at three times the capacity. The goal needs a twenty-second, and every saving in a decision moves it further away. We considered two ways to skip that work, and built neither.
A header table of size 0 would let a node skip the headers, but makes every request larger. `GOAWAY` refuses a whole backlog at once, but stock clients then repeat it on a new connection.

**Normal within a second** asks that no later tenth of a second has a p99 over 100 ms. After three times the capacity, HTTP/2 had a p99 of 54 to 110 ms in the second second, and 33 to 51 before the surge. So the backlog is gone in time, and one later pause of five nodes on one core ends *normal*. In other runs, a second before any surge had a p99 of up to 297 ms.
The Go client refuses nothing, so it serves its backlog until that times out, after 2 s.

**A return costs what the survivors do for the nodes that return.** Three nodes that carry the load of five fill 85% of their cores. For two seconds a survivor then spends a further 13% on reading pages and 3 to 8% on comparing groups, and the healthy p99 is only 1 to 3 ms.

- *A page can give up the core after every 16 records.* The first second's p99 became 41 and 43 ms, against 6 and 9. Probably some pages are filled with a group locked.
- *It can do so only between look-ups on the disk.* The worst second had 7.8 and 5.3 ms, against 6.0 and 12, which is within the noise. Neither was committed.

**After a long freeze the backlog is gone in 3 to 4 s, and the p99 then stays at 2.5 times the healthy one.** Merges and repair are put off for 7 s, and so resume in just the seconds that are judged.
Put off for 20 s, they left 1.2 and 1.5 times, in two runs. Two runs without any fault had 1.2 and 1.5 times in those seconds too. We kept the 7 s, since a longer wait only moves that cost, and leaves replicas further behind.

**The other set is very slow only in the sender that also holds the backlog:** see [its entry](sparing-the-other-sets.md). At a client with its own core, seconds far from any fault had 13 to 18 ms too, so this machine cannot show whether the rest is within twice.

## What was not made smaller

Links to a slow minority still drop, for [the reason given before](giving-way.md#nothing-is-sent-again). Flow control grew again, by about 120 lines, and no rule was deleted.

The sign of a stall could replace three rules that keep a node from avoiding a lossy peer during an overload or on full links. But a node whose core is three quarters full sees no stalls, and that is usual under load. It would then avoid nobody.
As a fourth rule, the sign let nodes pass over lossy peers beside full links in 15 runs of 18, against 1 of 30. That would not end the known issue, so we left it out.
