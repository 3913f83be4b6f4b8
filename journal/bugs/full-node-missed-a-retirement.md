# A full node that was away during a retirement never erased it

**Found by** a model-run test of the store.

**How it showed.** The other nodes freed their disks. The one that was restarted meanwhile kept the values, and never voted again.

**Cause.** Only a page could still bring it the marker, and a full node takes in no page. The loan of its reserve was sent only while the command ran.

**Fix.** Every ten seconds a full node asks the other holders of its groups for retirements that it lacks. If there are any, it lends itself the room and stores them.

**Test.** `TestAFullNodeThatWasAwayLearnsOfARetirement`.

**Cost.** None while the disk has room.
