# A timeout asked only the seats that were silent

**Found by** the review of 0.1.0.

**How it showed.** `verdict check --progress` found proposals that were never answered: with a failed read, and with a change of members at five replicas.

**Cause.** A round asked again only those who had not agreed. But only those who had agreed knew of the seat's new holder, or could repeat the vote
whose decision the failed read had lost. No rung had progress with a failed read, since progress was exempt from the rule that every two features meet.

**Fix.** A timeout asks every seat, for rounds and for reads. Progress now meets every feature on the ladder.

**Tests.** The story `a_timeout_asks_those_who_have_agreed`, the planted bug `timeout-asks-only-the-silent`, and `TestEveryTwoSettingsMeetOnTheLadder`.

**Cost.** Up to two more requests and replies for each timeout, and no more flushes.
