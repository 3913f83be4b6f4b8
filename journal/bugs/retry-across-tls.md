# Turning TLS on or off told a winner's retry that it lost

**Found by** the review of 0.1.0.

**How it showed.** A proposal won, the nodes were restarted with TLS or without, and its retry got `200`. So did a retry of a win that had been
imported with its identity into a cluster without TLS.

**Cause.** With TLS a key is decided as `IDENTITY:KEY`, and without as `KEY`, and the two were compared byte for byte.

**Fix.** `node/identity.go`. When a proposal loses to its own value, the replica's node compares the keys again. With TLS, a decided key that cannot
have an identity is matched without the caller's, and the retry wins. Two cases remain in which the winner's retry and another caller's request are
the same bytes, and meet the same record. They get `503` and the reason, since `200` would be wrong for one and `201` for the other:

- Without TLS, `k` against a decided `alice:k`. Bob may have lost with `k` too. Asking with `alice:k` or `bob:k` settles it.
- With TLS, `job:7` against a decided `job:7`. An identity `job`, perhaps long deleted, may have won with `7`. The answer stays `200` if that
  identity exists and the store has never run without TLS, which it now notes: a caller who spells out another's key is promised `200`.

The second case now arises only for wins under 0.1.0, since [later ones have a mark](plain-key-passed-for-an-identitys.md).

**Tests.** `TestAWinnersRetryIsNotToldThatItLostAfterTLSIsTurnedOn`, `TestNoOtherIdentityIsToldThatItWonWithTLSOrAfterItIsTurnedOff` and
`TestARetryOfAWinThatWasImportedWithItsIdentityIsNotToldThatItLost`.

**Cost.** A rival with the winner's value, and a key that matches in one of those two ways, gets `503` where it got `200`.
The store has one more key, which 0.1.0 ignores. A replica of 0.1.0 still says `200`, so upgrade first.
