# A crowd's repeats buried the survivors of a freeze

**Found by** runs on fifteen machines, and measured in the simulator.

**How it showed.** 200 Go clients made 650 calls a second, and three nodes of five froze. The other two then got 2,900 a second between them, which is eleven times what each usually gets.

**Cause.** Each new call asked both survivors. And a client with a backlog of fifteen calls made five trials a second, each at both, so that every call had one within 3 s.

**Fix** (`client/backoff.go`). While a client knows that most of a group's nodes are gone, and has calls backed off for them, a new call asks one survivor, and there is one trial a second.
The failed nodes are dialled as often as before, and their return starts a trial at once. Beats and renewals are left as they were.

| calls a second, in `simulate --overload` with 200 clients | healthy, at all five | in the freeze, at the two survivors |
|---|--:|--:|
| before | 650 | 2,900 |
| after, in another seed | 400 | 830 |

**The goal was twice a survivor's usual calls, and it is missed.** Each now gets five times, of which half is the calls' first attempts: two nodes take those of five. The other half is two requests a second from each client.
Only a client that withheld new calls could get below 2.5 times, and it would withhold the decisions that a survivor knows too.

**Test.** `TestTheSurvivorsOfAFreezeAreAskedAboutOnceForEachCall`, which had 180 refusals for 40 calls.

**Cost.** In such an outage, a decision that only another survivor knows is found only by a later trial. A client that cannot reach the majority itself notices its return up to a second later.
