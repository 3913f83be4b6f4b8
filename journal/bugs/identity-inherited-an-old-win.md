# An identity inherited the win of an old key that begins with its name

**Found by:** not recorded. It was [a known issue](plain-key-passed-for-an-identitys.md), and a part of it still is.

**How it showed.** `billing:7` won under 0.1.0 without TLS. After the upgrade TLS was turned on, and every node told the identity `billing` that it had
won, when it proposed the same value with the key `7`.

**Cause.** Both wins leave the same record. A node that had noted a run without TLS refused one of the two claimants, and believed the other.

**Fix.** Such a node answers `503` to both. An import of the record itself still matches it.

**Tests.** `TestAnIdentityDoesNotInheritAnOldWinAtNodesThatHaveRunWithoutTLS`, `TestWhoIsToldThatItWon`.

**Cost.** At a node that has run without TLS, an identity that really won under disk format 4 gets `503` for its retry.

**What is left.** If TLS was turned on before the upgrade, no node has that note, and each takes the record for the identity's.
A new disk [now learns the note](new-disk-forgot-plain-text.md) from the others.

**What was tried.** Every node was made to answer `503` to whoever sends `billing:7` in full. The recorded TLS clusters of both releases of disk format 4
then failed `TestTheRecordedDataOfEveryReleaseOpensWhole`: a rival whom they had told `200` got `503` for good. Refusing `billing` everywhere too would do
the same to every old winner of every cluster with TLS. A whole fix therefore needs a way out of the doubt: a field of the map, in which an
administrator states whether the cluster always had TLS. That has not been built.
