# A run's end was dropped if it came just before the withdrawal of a takeover

**Found by** a model-run test of the fixes to `once`.

**How it showed.** A takeover arrived whose caller got no answer. The owner's action ended, and the takeover was withdrawn a second later. The owners lived and waited on, and yet 30 of 30 results were lost.
With one node frozen, a late copy of the end was recorded, and 6 of 30 owners got their own result with `ran=False`.

**Cause.** A node passes a withdrawn takeover only as the end arrives. A client whose end was refused then only looked, and a look never says that a record is the caller's own.

**Fix.** A superseded owner offers its end again after each look that finds a run in progress, or an end with its own fencing number. That is so in Go, Python, Node and Java.
It needs no new rule: any end may already be repeated at any time, and an end begins no action.

A fix in the nodes was not built. They would have to store each refused end in a new kind of slot, for the withdrawal to find. And the clients would still have to change, to learn that the result is theirs.

**Test.** `TestAnOwnerRecordsItsEndOnceATakeoverIsWithdrawn`, and `TestAnEndThatPrecedesTheWithdrawalOfATakeoverIsRecorded`.

**Cost.** A superseded owner sends its end every 5 s while it waits, and so records it up to 5 s after the withdrawal.

## What remains

An owner that does not wait, or whose deadline comes first, is told that a run is in progress, and offers nothing more. The name then needs a takeover.
If a late copy is recorded and the last offer gets no answer, the owner is still told that it did not run the action.
