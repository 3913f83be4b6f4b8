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

The chain needs no check, because the two events that must exclude each other are proposals for one slot. It costs two
decisions for a first call, and a lost proposal and a read for a replay. Each takeover adds a read.

**A takeover names the run that it supersedes.** "Take over from whoever owns it" would let two impatient callers
supersede each other in turn. With a number, the second finds that slot decided, and waits.

**There is no lease.** A timeout inside the helper would make "at most once" depend on clocks. The caller knows whether
the action is safe to repeat, so the caller decides.

**Not every error is a failure.** A payment whose request timed out may have been made. To record "failed" for ever would
be a wrong answer, so an action can abandon its run, and one that its caller interrupted is abandoned too. A result that
is too large was first recorded as a failure that said so, since an open run invites a takeover.
[That was a wrong answer too](bug-once-records-success-as-failure.md).

`TestAnOwnerMayBeKilledAtEveryStep` kills a real process at seven points, among them with each proposal lost on its way
out and on its way back.
