# `import --identity` passed over chains and claims

**Found by:** a model-run test of imports.

**How it showed.** After a move to a cluster with TLS, another identity that repeated a winner's key was told that it had won the claim, and the entry's number.

**Cause.** These have their identities inside their values, and the flag set only the owner of the slot.

**Fix.** The node writes the identity into each entry and each win that has none. A run of `once` that was open at the export [needed another fix](imported-run-could-not-be-ended.md).

**Test.** `TestAnIdentityOwnsTheEntriesAndClaimsThatHaveNone`.

**Cost.** A batch that is too full for the names is refused, with advice. A chain that 0.4.0 imported with the flag counts as another one if it is imported with it again.
