# Fifteen machines, with runs and windows

## The questions

These were written before the machines were taken. Release 0.3.0 recovered from a frozen majority on one machine, and did not on fifteen,
where packets are dear and cores are stolen. So one machine cannot show that the new flow control works.

1. Does a set of five now recover after three of its nodes were frozen for 4 s, and for 20 s, under its share of the target from 4,000 Go clients?
2. Are the other sets spared meanwhile?
3. Do runs and stand-in homes lower the healthy p99, where a slow machine used to set it?
4. What does a dead zone cost, and its return?

Fifteen nodes of four cores in three zones are the fewest with three sets of five. Ten more machines send 30,000 decisions a second, with mutual TLS.
Each sender ran `verdict bench switch --rate 3000 --go-client --connections 400`, and each release was driven by its own client. Every scene had a new cluster.

## The first series

This was `2cf54cbf`. **The machines were noisy:** four to six of the fifteen lost 1.4 to 2.7 of their four cores to other tenants, and so did two senders. Their flushes took 5 to 16 ms, against 1 on the others.
Each row is one run. A wait is that of the median sender, in each second. No answer was wrong.

| | healthy p99, ms | calls missed | normal again |
|---|--:|--:|---|
| three nodes freeze for 4 s, 0.3.0 | 86 to 399 | 636,643 of 2.1 million | never: 18 s after the thaw the median call took 2.5 s |
| the same, now | 111 to 268 | 13,944, nearly all begun in the freeze | 5 s after the thaw |
| three freeze for 20 s, now | 91 to 260 | 340,759 of 3.0 million, all begun in the freeze | 4 s after the thaw |
| a zone is killed for 15 s, now | 112 to 207 | 414, the read-back's included | 7 s after its death |

**The collapse is gone.** Promise 4 held at every sender after the short freeze. After the long one, one sender of ten counted 4,954 late answers; it had lost 2.5 of its cores, and ran up to 0.8 s behind its plan.
The other sets stayed within their healthy range, but for the second of the thaw after the short freeze, which had 645 ms.

**The healthy tail has hardly moved.** With ten clients the p99 was 81 ms against 117 for 0.3.0, and the median 11 against 9.
We had expected stand-in homes to take the slow machines out of it. They did step aside, but each still served 100 to 1,600 proposals a second, of the usual 2,000,
at a mean of 20 to 100 ms against 6 to 12 elsewhere. Most of those took two phases. One call in a hundred is enough to set a p99.

**A dead zone was dear.** For five seconds the p99 was 1 to 2.1 s, and afterwards 150 to 700 ms. With two of five dead, every slow machine is part of every majority.

The series took 14 core-hours.

## The second series

Since the first, a node that keeps pausing steps aside and stays there, clients remember that, and nothing is sent again over a live connection. One machine can only imitate stolen time, by stopping processes.
So the question is whether that lowers the healthy p99 here, and whether the freezes still end.

This was `b631acee`, on other machines, **which were quieter:** in each scene up to three nodes lost a core or more, and so did one to six senders. So it cannot be compared with the first series, only with 0.3.0 in turn.
Each row is one run, and gives the range of the seconds' p99s at the median sender, in ms. No answer was wrong, and none that promise 4 owed was late.
Each sender then read its decisions back, but the end of a scene could cut that short on a starved one.

| | 0.3.0 | now |
|---|---|---|
| healthy: the p99 of a run of 15 s | 35 and 51 | 30 |
| healthy: the seconds before a fault | 22 to 77 | 17 to 42, and 224 in one first second |
| a zone is killed: the first second | 191 | 80 |
| from 5 s after that | 47 to 71 | 27 to 50 |
| the five seconds after its return | 71 to 111 | 48 to 81 |
| three nodes freeze for 4 s: normal again | | 3 s after the thaw |
| the other sets meanwhile | | 28 to 36, and 84 to 129 for three seconds at the thaw |
| three freeze for 20 s: normal again | | 3 s after the thaw |
| the other sets meanwhile | | 24 to 125, and 209 at the thaw |

**A set recovers well within the 7 s that we allow. The other sets are not spared enough:** they should stay within twice their healthy p99, and reach five to seven times at the thaw.
On one machine [that depends on the senders' cores](giving-way.md), since they must take in the whole backlog's answers. Here the senders had lost up to half of theirs, but we did not show that this is the cause.

A dead zone costs 1.4 times the healthy p99, where 1.2 is the goal, and its return 2.5 times, where twice is. The healthy p99 is 25 to 30 ms, and so above the target's 20, and above half that of 0.3.0.
The median call takes 9 ms, for two round trips of at least 2 ms through tunnels. The nodes' machines were as busy under both releases, at 1.7 to 2 cores, of which the node itself took half in the first series.

This series took 16 core-hours.
