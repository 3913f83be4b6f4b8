# A loser whose rival an import lacked got 410, and later another answer

**Found by:** a model-run test of claims.

**How it showed.** After an import of only the loser's refusal, its retry got `410`, which is final. Once somebody had taken the name again, it was told that it had lost.

**Cause.** A refusal names no owner, so the answer takes that from the name's holder. Without one it gave up, although the refusal alone shows that the claim has lost.

**Fix.** It is told that it has lost, to `an unknown owner` until the name has a holder again. An empty owner would not do, since the Go client of 0.4.0 refuses that.
To let the claim try again was not built: its rival may have paid in the old cluster.

**Tests.** `TestALoserHasStillLostAfterAnImportThatLacksItsRival`, and the scenario `lost-rival` with its planted bug.

**Cost.** None.
