# The beats of calls without a run buried the nodes

**Found by** one seed in 280 of `simulate --overload`.

**How it showed.** 200 Go clients called `once` with a lease, 24 times a second in all, and a majority froze for 8 s. The nodes were still overloaded 13 s after the thaw, and another caller's proposals broke promise 4.

**Cause.** A call beats from its first request on, since its claim may be old by the time it is answered. A beat without an answer is repeated every 250 ms, up to eight at once, and each is hedged.
In an outage nearly every client has such a call. The nodes got 300 to 650 beats a second, which no counter of calls shows and no room admits.

**Fix.** While none of a client's calls has a run yet, it has one beat open at a time. That seed was then normal 10 s after the thaw.

**Test.** `TestACallThatHasNoRunYetSendsOneBeatAtATime`, which had 52 requests in place of 14.

**Cost.** If a claim has won but its answer is late, its only beat can be held up for 3 s at worst. A rival with a shorter patience may then take over, and the late owner is superseded as usual.
