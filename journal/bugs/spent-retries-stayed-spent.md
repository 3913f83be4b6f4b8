# Behind nginx, a package's retries stayed spent

**Found by** a tester of the clients.

**How it showed.** Two of nginx's three nodes were cut off, and the other three were a sound majority. Calls took up to 15 s for as long as that lasted: 483 of 2,027 missed promise 4.

**Cause.** Most calls needed two retries. [A call paid back only what it had taken](balancer-spent-the-retries.md), so a budget that was empty stayed so, and each refusal cost one to two seconds.

**Fix.** A call that is refused and then answered, with no `429`, earns two more. In the same run 14 of 1,829 missed, and after an outage 10 of 1,832 in place of 592 of 1,890.

**Test.** `TestAClientEarnsItsRetriesBackThoughABalancerGivesMostCallsToRefusingNodes`.

**Cost.** A cluster that answers some calls after a `503` gets up to two more attempts for each of those.

**What remains** is [nginx's own choice of node](nginx-prefers-cut-off-nodes.md).
