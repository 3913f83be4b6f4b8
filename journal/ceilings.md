# Ceilings

An expected failure passes whether or not its bug shows. So without a tight ceiling it also passes a new bug. Those of `test/deadlines` had been guessed, and allowed up to 98% of the calls to be missed.
Each scene also excused all four deadlines alike.

These are runs on twelve quiet cores, and two runs of CI on a machine that was full and stalled. Breaches that a stall puts in doubt are not counted, as before.

| scene | figure | quiet | CI | worst in earlier entries | ceiling before | now |
|---|---|---|---|---|--:|--:|
| a freeze of 20 s, in HTTP/2 | % over 2 s at a node or the proxy | 0.32; 0.01 | 0.19; inconclusive | 0.36 | 50 | 3 |
| a freeze of 8 s, all clients | % late | inconclusive | 0.02; inconclusive | 6 | 50 | 10 |
| slow disks | % late, of an impaired majority | | 0.19; 0 | 2.6, before a fix | 15 | 3 |
| a new node under the peak | % late | | 0.55; 0 | 0.02 | 5 | 3 |
| any other deadline in those four | % late | 0 | 0 | | the same | 0.5 |
| a surge, and a long freeze, in HTTP/1.1 | % late | 0 | 0; 0 | 2 | 50 | 12.5 |
| that freeze | seconds of backlog | 3.9 | 5.6; 4.5 | 8.2 | 14 | 10 |
| an overload of large values, in batches | % missed | 22; 21 | 27; 0 | | 98 | 50 |
| the same in single calls | % missed | 47; 49 | 56; 46 | | 98 | 75 |
| a crowd's surge of claims | % of another client's proposals late | 0; 0 | 0; 0, with one client | | 75 | 10 |
| the same | % of claims late | 45; 51 | | | none | 90 |

The last two overloads offer about twice what the nodes can decide, so half of their calls must be refused by any design.

The series is short, and so the margins are wide where a core's speed decides the figure. The scene of 8 s was inconclusive in two runs of three, since its one recorder runs out of connections.
