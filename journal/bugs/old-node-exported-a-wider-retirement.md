# During an upgrade, an export through an old node gained a wider retirement

**Found by** a model-run test of the operator's tools.

**How it showed.** Through a node of 0.2.0, the export of `r/2024/03/01HR` had the whole watermark of `r/`. Before the upgrade it had retired only its own prefix.

**Cause.** [An earlier fix](half-retired-under-a-longer-prefix.md) had replicas add the uncut span to their excerpts, as a seal. Release 0.2.0 takes every marker there for a retirement.

**Fix.** A replica adds it only from map format 4 on. Without it, as also from replicas of 0.2.0, an export could retire its whole prefix over decisions that other groups have kept.
So if a date in the prefix runs on into a word, that retirement is written last, and the export fails if it meets a decision.

**Tests.** `TestNoExcerptReachesBeyondItsPrefixDuringAnUpgrade`, `TestAnExportDoesNotRetireAPrefixThatOnlySomeGroupsHaveRetired`.

**Cost.** After a half-done step, such an export needs a shorter prefix until the upgrade has ended. At first it also failed if a retirement of its whole prefix overtook it, which is [mended](resume-failed-after-a-retirement.md).
