# A run that was open at an export could not be ended after `import --identity`

**Found by:** a review of [the fix for chains and claims](identity-skipped-chains-and-claims.md).

**How it showed.** The owner's end got `409`, and the name stayed in progress.

**Cause.** A claim holds the hash of its token and its identity. A cluster without TLS has no identities, and no import can hash the token again.

**Fix.** An end that matches no run is tried once more with the hash that its token has without TLS, if the claim's slot belongs to the caller's identity or to none.

**Test.** `TestAnOpenRunCanBeEndedAfterAnImportWithAnIdentity`, in which another identity with the same token is refused.

**Cost.** Only an end that was to be refused asks for the slot's owner.
Such a run's heartbeat is hashed in the same way, so its beats do not count. The owner could not beat during the move either, and a caller who takes over after a silence may do so.
