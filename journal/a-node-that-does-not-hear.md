# A node that talks but does not hear

A call that is sent to a failed replica must turn to another in time to finish within 1.5 s. Over fast links that leaves
room for almost any mistake. Over links of 20 ms each way it does not, and three small delays added up to refusals under
a majority.

## How we knew

Four runs of 13 minutes at the peak broke no promise, and so told nothing. Two things made the next ones useful, neither
of which is kept. A second judge allowed only 3 s and 1 s, and so showed the near misses. And the episodes were drawn
harder: mostly slow links, and a pause before each, so that an answer was already owed when it struck. Within two
minutes calls took 1.48 s, always just after a one-way cut, and within five one was refused. `verdict chaos deaf` is
that case alone.

| after | one deaf node, 8 to 25 ms | one or two, 25 ms |
|---|---|---|
| a1e03ed | 17 refused, and 1,832 over 1 s | |
| deafness counts as silence, and the timer stops at the forbearance (31288a2) | none, and 21 | 7 refused, and 221 over 1 s |
| a wait for a failed node is not taken for the usual one (7948626) | | none, and 2 |

Each figure is one run of four cuts at the peak, on a busy machine. `deaf` has all eight.

## The three delays

**Any frame counted as a sign of life.** A call leaves a silent replica after one usual wait, and a talking one only
after seven, or 750 ms. A deaf node talks. The link already knew better, since it is dropped when its echoes stop
advancing, but that takes over a second. Now a frame counts only if its echo advances, or none is awaited. A ping from
each overdue call would have done the same with more messages, and was not built.

**The timer overshot.** It doubles, so a call that was not quite due at 721 ms looked again at 1,121.

**The failure lengthened the timers.** We took the rest for duels with the deaf node's ballots. A line of logging for
each slow call and each retry showed something else: the calls that had waited for the deaf node were counted into the
usual wait, which rose from 300 ms to as much as 1,900, and then [excused](slow-is-not-overloaded.md) every late round.
A read that had met the deaf node's vote, and had to finish its round, was put off twice. As in TCP, such waits are now
left out. They still count when no other kind has ended meanwhile, or a node would never learn that all its links had
grown slow.

## A vote struck out

`far-outage` then refused one request in 900,000, with a bare majority 50 ms apart, and about two calls a second took
over 1 s. Duels were again the guess, and again wrong. The log of each retry showed rounds that nobody had preempted,
all at the restarted node, and each lacking that node's *own* promise or vote. A restarted replica begins a new life
once it has caught up, to [regain its home ballot](one-flush.md), and a new life strikes the old one's votes from the
rounds under way. Among five nobody misses them. Among three the round waited 400 to 800 ms for its timer. It now asks
again as soon as the new epoch is flushed, and in 30 s of that the waits over 1 s fell from 46 to 4.

## What is left

**At that distance a read can still be refused.** On 12a4785, `far-outage` passed once on a quiet machine and refused
one request on a busy one. Eight returns in a row at 50 ms, with each retry logged, refused 3 of 2.2 million, and all
three went the same way. The restarted node was asked to read a slot whose round had been abandoned in the outage. It
met a vote, and waited about 750 ms for a decision that nobody was working on. Its own round was then rejected, for a
promise made while it was down, and it waited as long again. The second try came too late.

A rejected round waits so that its rival can finish, but here there is no rival. That has since been
[mended in part](waiting-for-the-right-things.md#a-round-that-nobody-works-on).

## Wrong guesses

- *The slow calls are duels with the deaf node's ballots.* They were waits that the failure itself had lengthened.
- *The refusal in `far-outage` is a duel.* It was a restarted node's own vote, struck out. Both times a line of logging
  showed it.
