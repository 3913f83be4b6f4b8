# A learner reported a group that decided as stopped

**Found by** a model-run test of the operator's tools.

**How it showed.** Two nodes of five were down during a replacement. Every call was answered, but the new node gave `verdict_spare_voters` as -1.

**Cause.** Until its claim, a replica does not hear from the holder of its seat, so it counted one vote too few.

**Fix.** Such a replica adds nothing to the margins. The holders report the group, and [their silence is noticed](no-alert-for-a-silent-group.md).

**Test.** `TestALearnerDoesNotReportAGroupThatDecidesAsStopped`.

**Cost.** None.
