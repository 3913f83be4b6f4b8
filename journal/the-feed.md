# The feed of decisions

## The problem

Polling a listing with `since` missed late decisions, and took 12 s over two million slots to return nothing. Routers that waited on the next term
of each of 1,000 shards took 5.9 s to learn of a change when there were 40, and 200 saturated the cluster.

There is no log to follow. Each replica learns decisions in its own order, stores its mark up to 200 ms late, and may never hear of one that its
caller was told. Six things had to hold at once: no skip through any fault, 20 ms for 200 watchers, 100,000 a second for one, a small cursor with 10,000 groups,
a cost that follows the changes, and no cost without watchers.

## What a cursor holds

Only the last option was built. The sizes of the others are reckoned.

| option | size with 50 nodes and 10,000 groups | why not |
|---|---|---|
| A place in one replica's change log for each group, and that replica's places in the others | some 400 kB | Too large to send twice a second. To say "complete", each replica must also copy a majority to its end, again and again. |
| One time | 8 bytes | A wrong clock would skip decisions in silence. A logical clock needs a durable promise from every node for each cursor. |
| **One commit number for each node** | 850 characters; 168 measured with 10 nodes and 10,000 groups | |

All groups of a node share one store, so one number says how far all its logs had come. The argument that makes it work at any replica is short.
No disk holds a decision before it is chosen. So take the numbers *first*, and then deliver all that a majority shows. Whatever is still missing was chosen later, and is
after those numbers on every disk, even one that was never read.

A change log counts changes and not commits. To make a commit's random mark a counter would have told one from the other for free, but that mark guards
copying against two histories that have parted. Instead the first change of a group after a cursor was given out notes the commit before it.

## Two ways for a decision to travel

To follow stored marks would take up to 200 ms. So the replica that tells a caller also pushes the decision to each node with watchers, once and with no promise.
Twice a second that node asks a majority of each group for the *names* that it has stored since, and for its open votes, in one question to each node. It fetches only what no push has brought.
Only that moves a cursor, so pushes need neither retries nor fail-over.

Not built: all five replicas sending whole records, which is five times the bytes; and hashes in place of names, which a client could make collide unless they were keyed.

## Figures

`go test ./test -run - -bench Feed -benchtime 1x`, on eight pinned cores of a virtual machine whose other 24 had a load of 35 to 160. [The last section](#the-figures-of-020) has the table.

- With Go maps for the slots that were given lately, the serving node spent 5.5 µs on a decision, and 2.5 of that in look-ups. One flat table of hashes and one copy less made that 2.6 and 0.8.
  These are from one profile each, on clusters of five and of three nodes. The machine's noise hides any gain in the rate: before, 94,000 to 99,000 a second against 114,000 to 125,000
  with no watcher; after, 101,000 once, and later 79,000 to 98,000 against 89,000 to 111,000. So a consumer cost 17 to 21% of the rate, and now costs 9 to 13%.
- Those look-ups still took 8.2% of the serving node's time, and prefetching them in runs of 16 made that 5.8% (one profile each). In four alternating runs, no gain showed through the noise: 110,000, 105,000, 112,000 and 119,000
  a second without it, and 127,000, 95,000, 109,000 and 119,000 with it. The proposers and the three nodes set that rate, and not the consumer, which catches up at twice as much.
- At the machine's busiest, the p99 of 200 watchers was 8 to 15 ms.
- Twice as many callers gave 81,000 to 89,000, while the machine was busier still. The same cluster then made 95,000 to 102,000 with no watcher.
- With 10,000 groups and ten nodes on three busy cores, a watch from the beginning took 9 s for three decisions, since it lists each group. From a cursor it took 0.7 s.
  The watcher's cost did not show beside the idle cluster's one core.
- When its node was frozen, `verdict watch` had the next decision after 4 s.

## Wrong guesses

- **A node without a number in the cursor is rare, and costs little.** After a restart of the whole cluster, a watcher comes back to the first node that is up, which knows no other's number. The watcher took
  that node's cursor in place of its own, and was then sent everything again. It showed only because a planted bug survived its test: the needless scan had found the vote.
- **To read each old vote again and again does no harm.** In a simulated cluster with links of 100 kB/s, all five replicas retried two values of 64 KiB for as long as the run lasted, and no round
  ended. A pass that fails now makes the next wait four times as long, and large values go one at a time.
- **A page can be served from its cursor alone.** A cursor lags behind the pushes by up to a second, so a client that polled would get the same decisions in a tight loop. The node keeps the feed open between polls.
- **Finishing votes ends the leak of names.** A slot with only a promise stays undecided after any read. Its name is no longer kept at all.
- **The simulator will find a feed that ignores votes.** It did not in 628 seeds: some replica nearly always has the mark. A test plants such votes on stopped disks instead. The simulator does find, at seed 71, a feed
  that takes a log which has run out for one that it has read to the end.

## A second reading

A reader who had written none of it went through the feed, the sweeper, `verdict watch`, backup, restore, and the timed takeover of `once` in all four languages.
The argument for cursors held, and no way was found to run `once` twice under one fencing number in one cluster. The faults were all at the edges. Each now has a test that fails without its fix.

| fault | cause, and what was done |
|---|---|
| With `verdict watch --cursor-file F` piped to a reader that took one line of 100, the next run printed none. | Lines in a pipe counted as delivered. A cursor now waits until the kernel says that they have been read. |
| A watcher was told the name of a slot under another prefix. | `waiting` quoted a failed read, and a hub sends that to all its watchers. It now names only the group. |
| A conflict was left out if the slot had been given in the last seconds, which is when conflicts usually come to light. | A survey fetched only names that were news. An excerpt now says which of its names are in conflict. |
| `complete` could come with neither a decision nor its retirement. | A read of a vote that met a retirement returned nothing. It now gives a marker, as in a listing. |
| With `from=now`, a decision could come before any cursor was given or saved. After a kill the feed began from a later "now". | The first cursor now comes first, and is saved before a line is printed. |
| With one disk wiped and two of five nodes frozen, a restarted backup took 8.7 s or more, and was told "no majority". A client that left each waiting node within 5 s, as those in `sdk/` do, never got further. | The wait for a replica that could spare a scan began anew at each node, and after each group that needed none. It is now 3 s in all, and the cursor holds what is used of it. The Go client also asks the next endpoint after 0.4 s. The same backup takes 4.4 s (one run each). |
| A node whose clock was a minute ahead made a backup claim that minute. | The backup now states no time after its own clock's. That leaves an error as large as the feed's delay. |
| An import sent one request for every 16 renewals of a `once`. | The bridges over gaps were written before logs grew that long. 2,500 now take 3 requests. |
| "The feed broke off:" gave no reason. | The strict JSON decoder minds the case of field names. |

To scan at once, with no wait, would end that stall sooner. But then the restart of a node could make a backup copy billions of slots again.

Random faults found nothing afterwards. Seven TLS nodes were killed, frozen, parked, wiped and put back to old copies for 100 s, with two retirements, while `verdict watch` and `verdict backup` were killed every few seconds.
None of 248 statements of `complete` lacked any of 35,583 decisions.

The tests that were changed for the feed were read too, and are as strict. The simulator counts a shipped record as held only once the store has committed its table, and no longer waits until the replica is told so.

## Readers that duelled over a large vote

At seed 1927 of the simulator, the feed of a whole cluster was not complete after a minute. It skipped nothing, but its read of one vote kept failing. The value had 64 KiB and the links 100 kB/s, so an Accept took 0.7 to 1.4 s.
The reads were hedged to all five replicas. Each gave a rival's round one second at most, and none behind a full link, and its small Prepare overtook the Accept. The slot was decided in round 373, after four minutes.

For a large value, a replica now waits one second longer for every eight ballots, up to four seconds. A longer wait alone, tried with a step of four ballots, still took 110 rounds.
So during that wait a replica also disregards a long round trip and suspicion, which the duel itself causes. A broken connection still ends the wait.
The cost: if a rival freezes in such a duel, callers of that slot may be refused for up to four seconds.

## The figures of 0.2.0

These figures are of release 0.2.0: `go test ./test -run - -bench Feed -benchtime 1x`, with mutual TLS and the Go client, on eight cores of a very busy virtual machine (AMD EPYC). A delay counts from the sending of the proposal.

| | delay at p50 | at p99 | processor time of all nodes |
|---|---|---|---|
| 200 watchers of 1,000 shards, 100 changes a second; five nodes of one core, three runs | 3 to 5 ms | 6 to 11 ms | 0.5 to 1.0 cores more than with none |
| one consumer, flat out at 95,000 to 127,000 a second; three nodes of two cores, four runs | 15 to 20 ms | 54 to 95 ms | 33 to 49 µs a decision |
| no consumer, flat out at 122,000 a second; one run | | | 38 µs |

One consumer caught up at 230,000 to 265,000 decisions a second from a cursor, and at 420,000 to 525,000 from the beginning.
