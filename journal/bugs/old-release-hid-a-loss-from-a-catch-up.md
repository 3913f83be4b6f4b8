# A node of 0.2.0 hid its loss from an upgraded node's catch-up

**Found by** a model-run test of the core.

**How it showed.** Four nodes ran 0.3.0, and e ran 0.2.0. Three disks forgot in turn, e's last. An upgraded node ended its catch-up on an old page, and a rival won 20 of 20 decided slots.

**Cause.** A page of 0.2.0 bears no boot id, so e's loss raised no doubt, and nobody was asked again.

**Fix.** Such a source that does not vote is a doubt when it is first heard, and again when it has first been copied to its end.
That left two gaps, and [has been replaced](late-page-of-the-last-release.md). A node of 0.2.0 still has the bug in its own catch-ups, so restore no snapshot during the upgrade.

**Test.** `TestAnOldPageDoesNotOutlastALossAtASourceOfTheLastRelease`. The checker has no model of 0.2.0.

**Cost.** Up to two more rounds of probes for each such source, during the upgrade only.
