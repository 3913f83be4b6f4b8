# A new disk did not know that its cluster had run without TLS

**Found by:** not recorded. It was [a known issue](identity-inherited-an-old-win.md).

**How it showed.** `billing:7` won under 0.1.0 without TLS. The cluster was upgraded, and later got TLS, with an identity `billing`. The old nodes answered `503` to both claimants.
A node on a new disk told the winner's retry that it had lost, and `billing` that it had won with the key `7`.

**Cause.** Each store noted only its own runs without TLS.

**Fix.** A page says whether its source knows of such a run. A replica that has yet to join keeps that in its header, which is flushed with the records, and passes it on (`replica/winner.go`).
One that has joined ignores it. Otherwise one node that was started without TLS by mistake would cost the old winners their `201` at every node.

**What no protocol can mend.** If TLS came before the upgrade, or a recovery has replaced every store, no disk has the note. The cluster then holds the very bytes of one that always had TLS, whose winners are owed `201`.

**Test.** `TestANewDiskLearnsThatItsClusterHasRunWithoutTLS`.

**Cost.** One test of a flag for each proposal, and three bytes in a page.
