# Doing something once

Callers kept building "claim, run, record" from two slots, each in their own way. The helper in
[once.md](../docs/once.md) replaces that. The hard part is the takeover: the old owner may only be paused, and wake at
any time. No figures decided this; each option was followed through that story.

| option | a superseded owner wakes, and | verdict |
|---|---|---|
| a result slot for each run; callers take the highest run's | records its result after the takeover. A caller who read the claims just before the takeover returns that, and a later one the successor's. | two answers |
| one result slot for all runs; the first to record wins | is refused by the resource for its stale fencing number, and records that failure while its successor succeeds | one answer, but the wrong one |
| the same, and each owner first checks for a later claim | passes the check, and is superseded before it records | the same, more rarely |
| **slot N says how run N ended: by a result, a failure or a takeover** | loses that slot, and follows the chain like any latecomer | kept |

The chain needs no check, because the two events that must exclude each other are proposals for one slot. At first it cost two
decisions for a first call, and a lost proposal and a read for a replay. Each takeover added a read.

**A takeover names the run that it supersedes.** "Take over from whoever owns it" would let two impatient callers
supersede each other in turn. With a number, the second finds that slot decided, and waits.

**There is no lease unless the caller asks for one.** A timeout inside the helper would make "at most once" depend on clocks. The caller knows whether
the action is safe to repeat, so the caller decides.

**Not every error is a failure.** A payment whose request timed out may have been made. To record "failed" for ever would
be a wrong answer, so an action can abandon its run, and one that its caller interrupted is abandoned too. A result that
is too large was first recorded as a failure that said so, since an open run invites a takeover.
[That was a wrong answer too](bugs/once-records-success-as-failure.md).

`TestAnOwnerMayBeKilledAtEveryStep` kills a real process at seven points, among them with each proposal lost on its way
out and on its way back.

## The action declares its failure

At first every error was a failure, but for a list of those that leave doubt. That default was the wrong guess. The list grew by a bug at a time: deadlines,
wrapped interrupts, causes of contexts, killed programs. Then a bank paid and its reply was cut, and all four clients recorded "failed", since an unexpected
end of file was on no list. The lists are deleted. An error that is not declared costs a takeover, and never a wrong answer.

| a declaration counts | verdict |
|---|---|
| anywhere among an error's causes | A timeout in a Python `except` block has the earlier failure as its context. A nested `once` has it as its cause. |
| along explicit wrapping only | In Go, an `errgroup` cancels its other requests with the first error as the cause, and `net/http` wraps that. A payment that was cut short would pass for declined. |
| **only as the error itself** | kept: one rule in four languages, and a mistake records nothing |

With fewer failures, a bank that is merely closed would leave every name to a takeover. So an action can declare that nothing happened. That *release* competes
for the same slot as a takeover, so a superseded owner cannot release its successor's name, and waiters wake as they do for a result. An owner that was superseded
and then meets its successor's release is told *not recorded*: it may have paid, and one call never runs the action twice.

## A restore keeps any subset of the slots

Under load an export held results without their claims. `once` then won slot 0, ran its action, lost slot 1, and returned the old result, even for another request.
Two changes mend that. Every record now names its request and its run, so any one record is enough to go on from. And a call looks for later records before it claims.

| how to find later records | verdict |
|---|---|
| read the next slot only | misses the result of a takeover whose two claims were lost |
| list `NAME/once/` | Exact, but it asks every group in turn: 26, 28 and 89 ms with 200 groups on loopback, against 4 to 6 ms for a whole call. Any stopped group would stop every name. |
| allow a name only so many runs, and read them all | a bank that is closed for an hour would use a name up |
| claim and read ahead at the same time | Saves a round trip, but another request's claim lands in the gap, and a failed read leaves a claim that nobody runs. Not built. |
| **read 16 slots ahead, and have the import bridge longer gaps** | kept |

`BenchmarkOnce` in `client`, with three nodes and the client in one process, on three cores of a very busy machine. The builds ran in turn, three times. Times are in ms.

| slots read ahead | first call | replay | each of 48 first calls at once |
|---|---|---|---|
| none, as before | 4.0, 2.8, 2.6 | 0.17, 0.21, 0.16 | 0.30, 0.26, 0.30 |
| 4 | 4.4, 3.7, 3.0 | 0.47, 0.46, 0.42 | 0.46, 0.43, 0.47 |
| 8 | 4.6, 3.0, 3.3 | 0.77, 0.62, 0.57 | 0.49, 0.58, 0.51 |
| **16** | 4.7, 4.5, 3.7 | 1.05, 1.04, 0.90 | 0.65, 0.69, 0.52 |

So a cluster does about half as many first calls a second. A first call has three round trips in place of two, and a replay one in place of two, which pays only
where the network costs more than the processor. We took 16 because it covers eight released runs without help from the import, for little more than 4 costs.

The import's copies have two blemishes, both only in logs of over 16 slots that have gaps. A later import of the real record finds its slot taken, and prints a conflict.
And a copy of a result of layout 1 gives its own slot's number as the fence.
`TestOnceGoesOnFromEverySubsetOfANamesSlots` plays all 48 subsets of four histories, of both layouts, in every client.

## Taking over after a time

Every user of `once` needed the same loop: wait, note how long the run has been open, take over. And that loop could not tell a slow owner from a dead one.
No figures decided this either.

| where an owner says that it lives | verdict |
|---|---|
| in slots beside the log | Replays stay short. But a heartbeat and a takeover can both win, and a caller must search for the last heartbeat. |
| a new kind of record in the log | Every reader would need a new layout, and so would the import. |
| **its own claim again, in the log's next slot** | Kept. It competes with a takeover as a result does, and every reader already follows a claim after a claim. An hour's run that renews every 10 s leaves 360 slots, which a replay reads in 23 round trips. |

| how a caller measures silence | verdict |
|---|---|
| by its own monotonic clock alone | Immune to skew. But a handler that has 5 s for each try would never see a minute of silence, and nothing would say why. |
| by the time in the record alone | A renewal that waited through an outage would look old as it arrived. |
| **by the record's time for the first record, and by arrival for later ones** | Kept. A skewed clock can cause an early takeover, which is no more than any caller may ask for by number. |

The claim states its owner's time, and the longer time counts. Otherwise a caller with 5 s would take over from a healthy owner that renews every 20 s.
A renewal may win unanswered, so an owner's result that loses to its own claim goes on to the next slot. It never goes past any other record.
An owner that finds itself superseded does not cancel its action: a payment that is cut short is worse than one that the fencing number refuses.

## Under a seal

A seal reaches a name's slots group by group. A caller that has seen slot 7 sealed, and slot 0 undecided, has two wrong choices. If it claims, it runs an action
whose result can hardly be recorded. If it says "sealed", another caller may still win slot 0 and run. So it waits for slot 0, which soon says which is true.

A sealed slot after a claim is an error of its own, *unfinished*. "Sealed" would tell the caller to pay another way, and "in progress" to retry for ever.

## Bridges without 4 GB

One slot named `x/once/999999`, with 64 KiB that began like a record, made an import or a recovery store 62,499 copies of it.

| option | verdict |
|---|---|
| bridge only the last few hundred gaps | a client would stop before them, and run the action again |
| call a log invalid if too few of its records are left | safe, but it refuses a result that is known, and any threshold still allows thousands of copies |
| **copy only what a client reads** | kept |

A client stops at the first result or failure. So a log with k real records needs the lowest k + 2 copies of one, of which at least one must land. That is 3 for the slot above.
An import cannot know what the cluster holds already, so it doubles its offers until one wins. A claim or a release must still be copied to every sixteenth slot,
since the next record belongs after the last real one. Those copies have lost their bodies, so the worst name now costs about 10 MB.
