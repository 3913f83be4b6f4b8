# One flush instead of two

## The problem

The baseline runs both phases of Paxos, so a decision is two round trips and two flushes in a row. Its median followed
the disk: 2.1 to 2.8 ms where a flush was quick, 3.6 to 5.6 ms on a slower volume.

## The two designs

**The home ballot** (`974b490`, shipped). A slot's home seat skips phase one. Requests travel to the home first.

**The fast round** (`6752e05`, removed by `8cc1b6b`). Whichever replica is asked sends its proposal to all, and needs
four of five. There is no hop to the home. When rivals collide they fall back to a classic round at the home, and with
two nodes down every round is classic.

## Measured

`verdict bench`, plain HTTP to a random node, the three builds in turn, three times. Proposal p99 in ms, every run
shown; the median wait is in brackets. The first six rows are five local nodes on an 8-core virtual machine, 10 s a run.
The last two are five one-core machines at 400 slots a second, 7 s a run; the delay also applies to the answer to the
client.

| traffic | baseline | home ballot | fast round |
|---|---|---|---|
| no races, 4,000 a second | 8.6, 7.8, 8.0 (2.7) | **3.3, 3.4, 2.6** (1.4) | 3.0, 3.5, 3.7 (1.5) |
| peak | 8.3, 7.5, 4.9 (2.7) | **3.9, 5.7, 3.2** (1.4) | 11.7, 4.5, 4.1 (1.3) |
| forty racers on every slot | 3.4, 3.3, 2.7 (1.4) | **2.4, 1.9, 1.9** (0.5) | 3.9, 3.2, 3.5 (1.4) |
| peak, one node down | 6.4, 3.8, 4.2 (2.0) | **3.0, 2.7, 2.6** (1.2) | 6.9, 6.5, 6.4 (1.2) |
| peak, two nodes down | 14.9, 11.4, 11.0 (4.7) | **10.6, 6.9, 11.4** (3.0) | 17.1, 12.3, 13.2 (4.4) |
| peak, one disk at 200 ms | 6.1, 6.9, 5.8 (2.5) | **3.8, 4.2, 5.7** (1.3) | 9.0, 6.7, 7.4 (1.6) |
| peak mix, replicas 1 ms apart | 14.8, 12.4, 24.0 (5.4) | **10.5, 7.3, 7.7** (3.5) | 16.7, 18.6, 12.7 (3.2) |
| peak mix, replicas 30 ms apart | 137, 135, 150 (111) | **84, 89, 95** (78) | 148, 155, 145 (**49**) |

Rows ran on different machines, so compare along a row only. Ballots a slot: the home ballot 1.00 to 1.01 everywhere;
the fast round 1.08 at peak, 1.28 at 30 ms, and 4 with forty racers.

The fast round has the better median where the hop is long, and loses the tail everywhere that there are races. A tenth
of the slots are contested, but they hold a third of the proposals, so the slowest 1% are all collisions. The Go client
goes straight to the home, which takes away the hop and with it the fast round's one advantage.

## In the checker

The home ballot passes every search in [docs/checker.md](../docs/checker.md). The fast round, applied to a later tree,
is safe at 3 x 2 and at 5 x 2 with a crash, and at 3 x 2 with a lost disk. At 5 x 2 with one wiped disk, sampling breaks
agreement in 0.3 s, for the reason given last below. It was not run at 5 x 3.

## The home ballot as built is not the one planned

The plan let the home use a ballot of its boot count, provided that its own flushed vote was in the majority. That puts
one particular disk on the path of every decision, so a disk that slows to 200 ms must first be noticed and routed
round.

Here the ballot belongs to an *incarnation*, and catching up is its phase one for all slots at once
(`internal/core/replica/home.go`). Any three votes do. The row with the slow disk shows the result, with no failure
detector involved. The price: after a plain restart a node votes at once, but runs both phases for its own slots until
it has copied what it missed.

## Wrong guesses

- *"Four of five makes a dead node invisible, so the fast round should win with a node down."* It was the worst of the
  three there, worse than the baseline. It then needs all four that are left, and one rival's vote is a collision that
  nobody can see until a timer.
- *"The home's own acceptor takes the proposal in the same event, so the ballot cannot be used twice."* Not while an
  unflushed epoch holds all messages back, the one to itself included. Cancel the request then, propose another value,
  and both go out under one ballot. Found while writing the comment that claimed it. `begin` now writes the promise
  first.
- *"A restarted voter may claim a new incarnation and go on voting."* That let two proposals win; see the end of
  [fences-instead-of-sealed-epochs.md](fences-instead-of-sealed-epochs.md).
- A fast vote cannot simply be copied to another replica, since phase one counts them. The rival skips them when it
  copies, which is wrong for a replica that has forgotten its own. Mending that needs a tally across sources for each
  slot, and a way to abstain. It had lost by then.
