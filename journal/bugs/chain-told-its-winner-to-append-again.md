# Without TLS, a chain told a winner to append again

**Found by** a model-run review of the design, by reading.

**How it showed.** An entry was appended with TLS, and its retry came after TLS had been turned off. It was told to "give each append a key of its own", which would have appended the value twice.

**Cause.** Slots, chains and claims each had their own comparison of identities, and that of chains lacked the case in which nobody can tell.

**Fix.** `paxos.Whose` has the comparison. In that case the refusal names the entry, and says that it may be the caller's. The tokens of `once` and of elections need none, since their hashes include the identity.

**Test.** `TestARetryIsToldWhoseEntryItsKeyHas`.

**Cost.** None.
