# One request shut everybody out of nginx

**Found by** the review of 0.1.0.

**How it showed.** After a stranger's `PUT` with a control character in a header, every caller got `502` for 10 s. A gRPC read with a huge
wait did the same.

**Cause.** The node closed with the body unread, which resets the connection; or the wait overflowed the write deadline. nginx sent
the request to each node in turn, and took each for dead.

**Fix.** The node reads the rest of a request that it cannot parse, and bounds the deadline. `nginx.conf` has `max_fails=0`, so no
other such request can do it.

**Test.** `TestAnUnparsableRequestIsReadToItsEnd`, `TestAWaitThatIsFarTooLongIsAnswered`,
`TestARequestThatFailsAtEveryNodeDoesNotShutOthersOutOfNginx`.

**Cost.** nginx keeps trying a node that is down. If its machine is silent, each request that tries it loses a second.
