# A body that came late was refused for good

**Found by** reading, in a model-run test of the clients.

**How it showed.** A result whose sender stalled for 10 s halfway through it got `400`. Every client takes that as final, so the result was dropped and its name stayed in progress.

**Cause.** A node gave one answer for a body that is broken and for one that is late.

**Fix.** A late body gets `503`, on every route, which the clients of every release send again.

**Test.** `TestABodyThatComesTooLateMayBeSentAgain`. **Cost.** A caller whose link is too slow for a body now repeats it.
