# Headers that were completed at once outran the watch on memory

**Found by:** not recorded.

**How it showed.** Four thousand strangers each sent the last byte of 16 KiB of headers together. One run in 45 took a node to 1,046 MiB.

**Cause.** Each of those reads was checked against the memory in use, but took its 900 KiB only afterwards. On a node whose collector is behind, or whose
cores are short, hundreds pass the check before the first has allocated.

**Fix.** A read that passes is charged with what its headers may take, 64 bytes for each, and every later check counts that as taken (`server/memory.go`). The charge ends with the
next read, the handler or the connection. It covers compressed headers in HTTP/2, trailers, and a pipelined request. A few places for parsing, as
handshakes have, would not do: a client can stall net/http between two reads, and so hold them all.

**Tests.** `TestHeadersThatAreCompletedAtOnceCountBeforeTheyAreParsed`, `TestNothingIsExpectedOfAConnectionWhoseRequestsHaveBeenParsed`, and the attack in `TestNoClientTakesANodePastOneGiB`.

**Cost.** A few atomic operations for each read. A request in HTTP/2 is charged 1 MiB for that moment, so several hundred connections
that are all in it together cause a collection, during which nothing is read.
