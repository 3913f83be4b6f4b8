# Feeds between polls took a node to 3 GiB

**Found by** a model-run test of the front door.

**How it showed.** With 3,000 pollers and one batch of 4 MB, a node passed its memory and closed every connection.

**Cause.** A feed that waits for its next poll went on collecting events, but counted only for its last page.

**Fix.** It is charged for each event as it comes, and ended if there is no room. Its next poll goes on from the cursor. The same scene now peaks at 322 MiB.

**Tests.** `TestFeedsBetweenPollsCountTheEventsThatComeMeanwhile`.

**Cost.** A poller whose feed was ended may be given some decisions again.
