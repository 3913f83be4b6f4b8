# A recovery forgot that its cluster had run without TLS

**Found by** a model-run test of the operator's tools.

**How it showed.** `billing:7` won under 0.1.0 without TLS. The cluster was upgraded, got TLS, and had one disk replaced. Both claimants got `503`, as they should.
After a recovery from all five disks, the winner's retry was told that it had lost, and `billing` that it had won with the key `7`.

**Cause.** [A new disk keeps the note](new-disk-forgot-plain-text.md) only in its replicas' headers, and a recovery replaces those. An empty disk that took part in a recovery never got the note, since it begins as joined.

**Fix.** A survey looks for the note in the store and in every header. If any disk has it, the plan writes it into every header.

**Test.** `TestARecoveryKeepsTheNoteThatItsClusterHasRunWithoutTLS`.

**Cost.** If only one node ever ran without TLS, after a recovery all nodes answer `503` to the retries of such old winners.
