# Late, lone and waiting orders undid later ones

**Found by** model-run tests of retention and of changes of members.

**How it showed.** A `retention set` lay in a paused node's socket, and brought back a rule that had been unset since. A failed `set` left a lone vote, which was finished after `unset`
had said that there was no rule. Both rules deleted slots. And `home set` and `node add` polled by repeating their change, and so undid a later one.

**Cause.** An order named no state. "Safe to repeat" was taken for "safe at any later time".

**Fix.** Each order carries a ticket, whose rules are at the top of `internal/node/ticket/ticket.go`. A command that waits only follows its change. `verdict books` decides a version before it reads.

| also considered | why not |
|---|---|
| compare the rule's id | After a set and an unset there is again no rule. |
| a deadline alone | It does not stop a lone vote. |
| a version alone | A command whose answer was lost would take a new version, and apply its order twice. So the version stores the order's id. |
| strictly the next version | While seats move, stewards decide several versions a second. Those that hold only steps are passed over. |
| a stamp that only its own node accepts | Behind a balancer the two requests reach different nodes. |
| a parameter in place of a header | Release 0.2.0 refuses unknown ones, so a half-upgraded cluster could not be drained. |

The first fix let a quick run of orders that change nothing stop every move, since each version restarted the stewards' timers. The first steward now keeps its timer.
`TestWithTLSARemovedNodeKeepsNoReadWaiting` showed that.

**Tests.** `TestALateRequestBringsNoRuleBack`, `TestARetirementThatIsLateForTheSettlingOfTheBooksIsNotTaken`, `TestAnOrderThatChangesNothingStillEndsALoneVote`,
`TestALateOrWaitingChangeOfTheMapUndoesNoLaterOne`, `TestALateDrainOrUndrainUndoesNoLaterOne`, and the script `waiting.txtar`.

**Cost.** One more request for each order. A change that changes nothing takes a version of the map, and `verdict books` one of the ledger. A request without a ticket was still carried out whenever it arrived, which was [mended later](order-of-a-caller-that-had-left.md).
