# The chart asked for an image that cannot run it

**Found by** a reader of an earlier fix.

**How it showed.** The chart's pods begin with `verdict node copy-keys`, and its default image was `verdict:0.1.0`, which has no such command.
The chart's tests passed, since they build their image from the source.

**Cause.** The changelog's newest entry had no number, so the source, its packages and its chart still called themselves 0.1.0.

**Fix.** They are 0.2.0, by the first step of [making a release](../../CONTRIBUTING.md#making-a-release). Its data and wire are recorded when it is published.

**Test.** `TestTheChartAsksForTheImageOfTheChangelogsNewestEntry`. **Cost.** Until 0.2.0 is published, its image must be [built](../../CONTRIBUTING.md#making-a-release).
