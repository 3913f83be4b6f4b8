# Waits that began together held up a proposal in Node and Python

**Found by** `TestWaitsThatBeginTogetherPutNoProxyBehind`, on an overloaded machine.

**How it showed.** After 450 waits, proposals took over 2 s. Beside 32 busy loops on four cores, the slowest took 0.9 to 1.8 s.

**Cause.** The waits' 1,350 requests went first, as they [once did in Java](waits-made-a-storm-of-handshakes.md#a-new-java-client).

**Fix.** As there, two waits begin at a time, and one more for every 16 that have begun. Under the same load the slowest proposal takes 0.3 to 0.8 s.

**Test.** `TestWaitsThatBeginTogetherAreSentAFewAtATime`.

**Cost.** A new client that is 50 ms or more from the nodes takes some 3 s to begin a thousand waits.

## A late test of Java's

`TestOnceEndsByItsTimeoutThoughItsReadsArePaced` failed on that machine too. Under the load above, its last call ended 1.1 to 1.2 s late, and had begun just as late: the test's driver started a hundred threads, one after another.
The driver now starts them ahead. The test and the package are unchanged.
