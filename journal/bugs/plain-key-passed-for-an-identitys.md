# A key that won without TLS passed for an identity's

**Found by:** not recorded.

**How it showed.** `billing:7` won without TLS, and then TLS was turned on, with an identity `billing`. A node with a new disk told the winner's retry
that it lost. And every node told `billing` that it had won, when it proposed the same value with the key `7`.

**Cause.** Both wins leave the key `billing:7`, and the record did not say which it was.

**Fix.** Without TLS, a proposal whose key has that form carries a mark, which is decided with it (`access/plainkey.go`). With TLS such a win is
anybody's who has its key, and no identity's. A listing names no `winner` for it, nor for a key like `billing:`. An export has `"plain_key": true`, and an import restores the mark.

The mark is an offset in the proposal's time, which 0.1.0 stores and passes on but never compares. Another encoding of either kind of key was rejected: during an
upgrade, a node of 0.1.0 would tell the winner's retry that it lost. So was a note that the cluster has run without TLS, which says nothing about any one win.

**What no protocol can mend.** A win that 0.1.0 took without TLS has no mark, and nor has its export. Its record is, byte for byte, that of `billing` winning with `7` over
TLS, and 0.1.0 noted nowhere how it ran. `billing` must get `201` in one history and `200` in the other. A refusal in both would deny every winner of 0.1.0 its retry.
`TestKnownIssueAnIdentityInheritsAnOldWinWhoseKeyBeginsWithItsName` shows that. The same goes for one who sends `billing:7` in full, who is the winner in one history and a
rival in the other. It [gets `503`](retry-across-tls.md) wherever a node has reason to doubt.

**Other keys can tell.** With TLS, 0.1.0 gave every client's key an identity. So one key without an identity shows a run without TLS, or an import with `--verbatim-keys`, and the conversion from format 4 now notes that (`store/convert.go`).
In such a cluster `billing` and the winner's retry both get `503`, as does the retry of every win with TLS under format 4. In a cluster that always had TLS, each winner keeps its `201`.
The wrong answer is left where every key of the plain cluster began like an identity, or where 0.2.0 or 0.3.0 converted the data and never ran without TLS.

**The trade-off.** To answer `503` for every record that cannot tell would end that too, by one line of `replica.Judge`. But it would take the `201` from every winner of every cluster that ran 0.1.0 with TLS, for ever, including the calls that were cut off by the upgrade's stop.
Those callers could never learn whether they had won. The wrong `201` needs an identity that is named like the first part of an old plain key, and that proposes the rest of that key, with the same value, for the same slot. We kept the promise to the winners.

**Tests.** `TestAnIdentityDoesNotInheritAWinOfTheFirstReleaseWithoutTLS`, `TestAKeyThatBeginsLikeAnIdentityWinsAgainAtANewNode`, `TestAnIdentityDoesNotInheritAWinWhoseKeyBeginsWithItsName`.

**Cost.** Only for such keys, won without TLS. A record is a byte longer. A node of 0.1.0 shows its time as after the year 6400, and refuses to import a line with `plain_key`.
The `export` command of 0.1.0 leaves the mark out, if an upgraded node serves it. An import [refuses](import-took-a-time-for-a-mark.md) a time between the years 6429 and 6708.
