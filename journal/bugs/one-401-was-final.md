# The packages took one node's `401` as final

**Found by** a model-run test of the clients.

**How it showed.** While a new token had reached only some nodes, calls failed with `Denied` at the others. The Go client went on.

**Cause.** A denial was counted by token, and not by node.

**Fix.** As in Go, a `401` is final once most nodes, or all that can be reached, have given it. A `403` is still final at once.

**Tests.** `TestOneNodeThatIsLateToLearnOfATokenFailsNoCall`.

**Cost.** A call with a bad token takes up to three requests to fail.

**What remains.** A balancer looks like one node, which was [mended later](one-401-behind-a-balancer-was-final.md).
