# A node outside its group could never read a chain

**Found by** two model-run tests of chains.

**How it showed.** At round trips of 100 ms, the head of a trimmed or a busy chain and any look at a retired election got `503`, however often they were repeated. At 40 ms so did a read of 1,100 entries that had been appended one by one.

**Cause.** A call has time for 18 round trips. A search read one slot in each, and needed 21 for that chain and 53 for a retired one. A read needed 63 to fill its page, and threw away what it had when its time ran out.

**Fix.** A search reads up to 16 slots at once. To remember retired slots would have cured only the trim, and only at a later call. A read returns the entries that it has.

**Tests.** `TestADistantNodeFindsAnyHeadInItsFirstCallAndReadsInItsNext`, and the search `wide`.

**Cost.** A node that is far behind reads about four times as many slots. One whose head is current still reads one.
