# One large frame broke a slow link

**Found by:** not recorded.

**How it showed.** At 1.5 Mbit/s a node, each proposal of 64 KiB had sound nodes taken for dead.

**Cause.** A link was given up after a second without an echo, and only a whole frame can be echoed.

**Fix.** No beat counts as missed while part of a frame is arriving, and a node tells the other end so by a flag in its
own frames.

**Test.** `TestALinkIsNotTakenForDeadWhileALargeValueCrossesIt`.

**Cost.** A second flag in a frame's header, which 0.1.0 takes for a probe and answers with an echo. A link to 0.1.0
still breaks in this way. A cut in one direction is noticed only once the large frames that were under way in the other
have arrived. At first the fix let [a damaged length leave a link deaf](false-length-left-a-link-deaf.md).
