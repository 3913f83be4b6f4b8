# A Java call outlived its timeout

**Found by** the review of 0.1.0.

**How it showed.** After a moment without a free descriptor, or with a token file that began with a byte order mark, a
call never returned.

**Cause.** The executor swallowed the exception, before the call's next timer was set.

**Fix.** What is thrown in sending fails that attempt, and anything else ends the call. An `HttpClient` that keeps
failing is replaced. Every client skips a byte order mark.

**Test.** `TestAJavaCallEndsWhileNoDescriptorIsFreeAndTheNextIsServed`, `TestAnOddTokenFileLetsNoCallOutliveItsTimeout`.

**Cost.** None.
