# Java returned part of a value

**Found by** the review of 0.1.0.

**How it showed.** Behind HAProxy, a node's connection ended during an answer, and Java returned what had come as the
decision: 48 of 200 cut answers.

**Cause.** In HTTP/2 the JDK does not hold a body to its `Content-Length`. And no package could notice a cut once a
proxy had dropped that header.

**Fix.** A value carries `Verdict-Length`, which proxies leave alone, and JSON ends with a newline. All three packages
check both, and ask again.

**Test.** `TestAnAnswerThatIsCutShortAndEndedNeatlyIsAskedForAgain`.

**Cost.** One more header in each value.
