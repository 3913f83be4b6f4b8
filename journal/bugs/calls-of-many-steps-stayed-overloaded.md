# Calls of many steps stayed overloaded on slow nodes

**Found by** the simulator, once its overloads made every kind of call, and not only proposals.

**How it showed.** Of the first 36 such seeds, 11 failed. A surge of `once` left a third of the calls missed 4 s later, with nine refusals for each answer. Appends had a p99 of over 2 s for as long as the run lasted, at a third of the capacity.
A hundred callers of large claims got no answer at all in 2 s, which is the six failures that we did not follow further.

**Causes.**

1. A call of `once` reads sixteen slots, and admission refuses single slots. One refusal wasted the other fifteen. Only claims were admitted whole, and by a fixed bound that suits fast nodes.
2. Each begin that got `429` was left in doubt, so its client owed a withdrawal, which costs nearly as much as the call.
3. A client asked a node that shed everything five times a second. For a crowd's HTTP requests, those refusals alone filled the cores.
4. Two sequencers of one chain can stay rivals for good. The one with few appends wins every batch, so the home's appends wait over 500 ms, go to that rival too, and keep it fed. The home said that it was at work only behind more than 256 appends.

**Fixes.**

1. Claims, appends, runs and campaigns each pass a room (`server/rooms.go`). It shrinks by each call that is 400 ms old, or refused, while the node's lines stand and move. It grows by each other call that is served.
2. A begin that gets no room is told `429` with the type `not-begun`, which the clients know from `503`. A call whose caller is about to leave does not wait for room.
3. That pause doubles, up to 800 ms.
4. A sequencer also says so after a round that it has lost.

| with | seeds that failed |
|---|---|
| 1 and 2 | 3 of the 16 worst, and all three were on their way back but for the appends |
| and 4 | 2 of 20 seeds of appends, each by under a second |
| and 3, with withdrawals in front | 1 of 14 seeds of appends and `once`, by under a second |

The first row also measured each capacity with fewer callers, so as not to overload the nodes by that. Those are by the bounds for proposals. The simulator gives the other kinds 4 s more, since withdrawals take about that long, and asks for no missed call and a p99 of 1.5 s at most.

A later seed showed that withdrawals could still keep the nodes full: 11 s after a surge they took all the time, and the begins that they kept waiting added more. Most came from two kinds of doubt that were left.
A client sent a shed begin again just before its deadline, and a begin whose *reads* were shed got a plain `429`. Without the first that seed was normal 9 s after the surge, and without both after 4 s.
So a request that was shed is not sent again in its last 700 ms (`TestARequestThatWasShedIsNotInFlightAtItsDeadline`).

**What failed.**

- *Withdrawals should yield to new calls, since nobody waits for them.* They share a lane with the ends of runs, so each refusal of one held up results. They now wait in front, and for up to a second.
- *A room can follow the pace of its calls while the cores are full.* Not built. Slow disks or a stopped group on a busy node would have closed it. A line that moves is the one sign that neither gives.
- *That sign is enough.* It was not [on real nodes](appends-to-many-chains-stayed-overloaded.md), so full cores now shrink a room too, though less far.

**Tests.** `simulate --overload`, whose seeds take the seven kinds in turn; `TestARoomShrinksByLateCallsInAnOverloadAndOpensAgain`, `TestARunThatGetsNoRoomIsNotLeftInDoubt` and `TestRequestsPauseForLongerWhileANodeShedsThemAll`.

**Cost.** A lock and a timer for each such call. A client notices the end of a total overload up to 600 ms later.
