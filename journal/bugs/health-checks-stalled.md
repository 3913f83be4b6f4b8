# More than sixteen health checks stalled their connection

**Found by:** not recorded.

**How it showed.** Seventeen gRPC health checks at once, on a connection without a credential, got no answer, and it was closed after 10 s.

**Cause.** [The bound on a stranger's requests](stranger-takes-memory.md) stopped reading at the seventeenth. The bodies for
which the first sixteen waited stood behind it.

**Fix.** The node reads on. It holds the frames of requests that may not begin yet, unparsed, and lets the others overtake them
(`server/held.go`). Still only sixteen begin.

**Tests.** `TestManyHealthChecksWithoutACredentialAreAllAnswered`, `TestAStrangersHeldRequestsAreBounded`.

**Cost.** A stranger's connection can hold 1 MiB more, if it sends that much, which the watch on memory counts. Until a
connection has shown a credential its frames are copied once more. A client that sends over 1 MiB of headers, some 5,000 checks, before the
first body is still closed after 10 s.
