# An action that holds Python's global lock stops its renewals

**Found by** a model-run test of the clients, by reading. **It is open.**

**How it shows.** An action stays for 9 s in one call of C that keeps the interpreter's lock. With a time of 3 s, a rival runs the action again. If the same call gives the lock up, the owner keeps its claim.

**Cause.** The renewals are sent by a thread of Python's, which needs that lock.

**Why it is not fixed.** No Python code in the process can run meanwhile. Two ways round that were weighed, and neither was built.

- A thread in C needs its own TLS and HTTP/2, and a compiled package for each platform.
- A helper process goes on renewing for an owner that is stopped or deadlocked under the lock, and a takeover after a time exists for just those.

**Test.** `TestKnownIssueAnActionThatHoldsPythonsGlobalLockLosesItsClaim`. **Cost.** None, since nothing was changed.
