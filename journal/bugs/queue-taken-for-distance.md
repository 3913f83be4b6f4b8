# A slow link took its own queue for distance

**Found by** a test that failed by chance.

**How it showed.** `TestFullLinksShedCallsAndDoNotCollapse` failed once in 230 runs with the largest values. Its small calls were slowest at the end of its 4 s. With
20 s of that overload, three runs of eight refused a small call, and cards that carry 28 decisions a second gave 19 to 24.

**Cause.** A link can exceed its window by one value, which at 30 Mbit/s for four links is 70 ms. That passed for a longer route, which widened the window, which
lengthened the queue, up to the limit of 350 ms.

**Fix.** If round trips grow again after the distance has been raised, it is taken back (`peer/window.go`). The same 20 s now give 25 to 26 a second, and
every small call is answered. The failure of the 4 s did not come again in over 900 runs before the fix, so it is not shown that this was its cause.

**Test.** `TestTheQueueOnASlowLinkDoesNotKeepWideningItsWindow`.

**Cost.** A route that becomes longer for the second time while its connection lasts is learned after 2 s and not 1. One that has become longer than
0.4 s, or 0.5 s if it is busy, is taken for a full link half of the time.
