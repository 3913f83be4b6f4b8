# Rival claims had no winner

**Found by** a model-run test of claims on real processes.

**How it showed.** With flushes of 240 ms, thirty rivals for 1,000 names had no winner after 20 s.

**Cause.** Each rival got some of the intents. To undo that took longer than the others would wait, so they stopped every claim that was about to win.

**Fix.** [An usher](../claims.md#the-usher) lets rivals go one at a time.

**Test.** `TestThirtyRivalClaimsOverLongLinksAreAnsweredAtTheirFirstTry`, and the scenarios `queue` and `queue-copies`.

**Cost.** One round trip for each claim that may win.
