# A node read in a tight loop after a waiter of `once` hung up

**Found by** a model-run test of `once`.

**How it showed.** Ten seconds after a waiter in HTTP/1.1 had gone, it cost up to two cores until its wait ran out.

**Cause.** Once its context had ended, each wait returned at once, and the loop waited again.

**Fix.** The loops of `once` and of elections end when their caller has gone.

**Tests.** `TestAWaitEndsWhenItsCallerHasGone`.

**Cost.** None.
