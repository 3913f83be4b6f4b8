# Removing a new node that never came could hang

**Found by** the review of 0.1.0.

**How it showed.** While f was being added, b died and was replaced by g. That never came, and was removed. The command waited for
ever, and so did every later change.

**Cause.** Where f was taking a seat from a node that stays, that node could not take g's seat in the same version, so g stayed its new
holder. The next version waited for every new holder, g included.

**Fix.** The next version does not wait for a node that is leaving (`Map.Awaited`). It keeps the seat's previous holder, and gives the seat to another.

**Tests.** `TestANewcomerThatNeverCameIsRemovedInTheMiddleOfAnotherChange`, and `TestOverlappingChangesEndWithoutTheNodesThatWereRemoved`
on 400 random runs of changes.

**Cost.** None. A new holder of 0.1.0 still waits, until it is upgraded.
