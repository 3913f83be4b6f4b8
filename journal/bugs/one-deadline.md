# Calls were given up early, or ended late

**Found by** the review of 0.1.0.

**How it showed.** Calls that were owed an answer got `503` after 1.5 s, or `429` after 0.4 s, with time to spare. Others ended after 2.3 s,
and 2.6 s at the proxy. At 450 ms a flush, a slot whose home was down could not be decided in time at all.

**Cause.** The deadline began at the handler. It was kept short to allow for an unknown wait before that, and overtime was added in some
cases. So a call that had not waited lost a quarter of its time, and one that had waited got too much. The proxy also left connections
beyond its 10,000 in the kernel, for as long as the others stayed open.

**Fix.** A request has one deadline, 1.85 s after it reached the machine, at a node and at the proxy (`server/turns.go`, `arrival`). The kernel
tells how long it has waited, and how far away its caller is. Overtime is gone. A call waits for admission for as long as a round still fits, which is 0.85 s.
Two cases differ, each in favour of promise 4:

- A call whose group has no majority is owed no answer, and is refused 0.35 s sooner.
- A request with less than 0.5 s left is given that much. To refuse it in time would break the promise just as well, and leave its caller without an answer.

**Tests.** `TestACallThatHasAMajorityIsNotGivenUpBeforeTheDeadline`, `TestACallWaitsForAPlaceWhileThereIsTimeForItsRound`,
`TestARequestsDeadlineCountsItsTimeInTheSocketAndInTheHandshake`, `TestTheProxysTwoSecondsBeginWhenTheRequestReachesTheMachine`.

**What the fix broke at first.** Four kinds of request were taken for old, and refused early:

- One whose body came slowly. A node gave it 0.5 s, and the proxy refused it untried once the body had taken 1.85 s. The waits for a body no longer count
  (`TestASlowUploadLeavesItsCallTheWholeDeadline`).
- The first on a connection without TCP timestamps that began with a SYN cookie. Linux gives its round trip as 71 minutes (`TestARoundTripThatWasNeverMeasuredIsZero`).
- The first on a connection that had lain in a pool since a slow handshake, as it was before the fix too (`TestAConnectionThatHasLainInAPoolIsNotChargedForItsHandshake`).
- One that was pipelined in HTTP/1.1, behind answers that its caller took slowly. It had only 0.5 s, which showed as a `503` on a busy machine. Its time now
  begins no earlier than the end of the answer before it (`TestAPipelinedRequestIsNotChargedForTheAnswersBeforeIt`).

**Cost.** One more system call for each request over HTTP. In an overload calls wait up to 0.85 s in place of 0.4 s, and in HTTP/1.1 hold their connections
for as long. Only Linux tells the wait and the distance, and no node sees a dial that the kernel dropped, or a wait in a balancer.

**What remains.** With three to five disks at 450 ms a flush, 100 simulated runs that judged impaired majorities too missed no answer.
On real nodes at 150 slots a second, with one down and four at 450 ms, one run missed none of 8,870, where one before the fix missed 229. Two phases on such disks leave
only 50 ms, and the simulator has neither the peak's load nor TLS. So `TestKnownIssueSlowDisksCostAnswers` stays until that scene has held on real nodes.
