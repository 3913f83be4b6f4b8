# What `once` records when a caller knows more than the log

**The problem.** In two cases a live caller knew how its run stood, and recorded nothing. An action that returned 70 kB ran three times for three
retries with a time to take over after. And of 200 calls with a timeout of 20 ms, 93 left their name in progress though no action had begun.

## A result that cannot be recorded

| option | what a client of 0.3.0 does with it | chosen |
|---|---|---|
| a failure with a set message, as in 0.1.0 | reports a failure, so its caller may pay another way | no |
| a result that is empty or cut | reports a wrong result | no |
| a new kind of record, `done` | calls the name invalid, and runs nothing | yes |

The new error is a kind of *abandoned*, which the owner got before, so its handlers still fit. An error that the action does not declare still records
nothing: the action may have done half its work, and a takeover is how a later run finishes it.

## A claim without an answer

The obvious way is to repeat the claim with its key and then release it. But that creates a claim where none had arrived, and strands the name if the process
ends between the two steps. So the release is first offered for the claim's own slot. If it loses to the claim's bytes, the claim is repeated with its key,
since two calls of one process can send the same bytes in one millisecond. Only then does the release go to the next slot.

A takeover is not released. Its run did nothing, but the run before it may have paid, and after a release any caller would run the action.

## Python's deputy

The deputy used to read an unanswered claim, which a rate limit could hold up. It now repeats the claim with the parent's key. The parent can then no longer
say that nothing was sent, so after a third of the lease it reports an unknown outcome. Where no deputy can start, a claim with a lease is refused.

A child that started and died at once still counted as cover. Now each answers its first orders with one byte, and a claim waits for that from either child. So a program's first claim
is later by the start of a Python. The claim is dated after that wait, or it would use up a short lease.

## Retiring part of a log

At first nodes refused by the name alone. Then `fee/once/2025` could not be retired though `once` had never used it, and nor could a card number in a result at `pay/once/1`.
Worse, a second run of a restore stopped at such a marker in a backup of 0.3.0, and so did `import --yes` of a later export.

Both harms need a log of over 16 slots: only that has bridges, or an end that a client may not reach. So a node now inspects the first 32 slots and the one that is named, and refuses only such a log.
A log that passes its sixteenth slot between the inspection and the seal escapes that. It has no bridge, and a restore would have to lose 16 slots in a row that were just decided.
The marker of a long log, from a backup of an earlier release, comes back as an order that retires only empty names. If the cluster holds that slot, all of the log must be retired first.

## Closing a Java client

Java 17 has no call that closes an `HttpClient`, but one stops when its selector's thread is interrupted. The client finds that thread by its name.
Reflection would need `--add-opens`, and a thread group for each client is never freed in Java 17. From Java 21 on it calls `shutdownNow`.
