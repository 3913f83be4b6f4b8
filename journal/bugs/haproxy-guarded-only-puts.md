# HAProxy's guards knew only `PUT`

**Found by** a model-run test of the clients.

**How it showed.** curl appended and claimed through the shipped HAProxy, without a key and without retries, and a node was killed. Up to 75 appends got two numbers, and 12 claims that held their names were told that they had lost. An append that its caller abandoned took a number with an empty value, and the waits of chains outlived their callers.

**Cause.** HAProxy refuses such a stream without a status, so curl sends it again unasked. The detour that answers `502` was older than the `POST`s of 0.4.0. So were the rules against a body whose length is in doubt.

**Fix.** An append has all the rules of a `PUT`. Claims without a key, and begins and campaigns without a token, take the detour. The waits of chains, `once` and elections end when their caller leaves.

**Test.** `TestHAProxyEndsTheWaitOfACallerThatHasGone`, `TestHAProxySaysThatTheOutcomeIsUnknownForEveryPostWithoutAKeyOrAToken` and `TestHAProxyAppendsNothingWhoseLengthIsInDoubt`. **Cost.** A connection within HAProxy for each such call. Verdict's clients always send a key.
