# A short-lived change log outran a scan

**Found by** the simulator's seed 8070, in a build that drew claims, chains, seals and backups more often. Seed 1523 of an ordinary build then showed it too, with the same draws. It is still open in the product.

**How it showed.** A learner copied one seat to its end, and was still scanning the others a minute later. It never claimed its seat, so a `replace` did not end. No answer was wrong.

**Cause.** A scan follows the change log from where it began, and begins again if the source has pruned that point. A source therefore keeps the log for `changeLife` after each pull, which is [a minute as shipped](copy-never-ended.md).
The seed drew 1 ms, which is less than any pull takes, and a log of 32 changes. It also drew ranges of 64 bytes, so that a pull passed one record of about 150, and links of 100 KB/s.
The log gained some 10 changes a second, and each scan began again after 70 to 100 of them.

The loop feeds itself. Each pull carries a sketch as wide as the difference, which grew as long as no scan reached the new records. So a pull took 25 ms at first, and 260 ms in the end.
The sketches could not end the copy, since the seed let a source search only 4 changes for the records that they show.

**Evidence.** The learner's cursors returned to the first name again and again, each time with a later point. The seed failed in four builds that differed only in their printing.
It passed in the one build that kept the log for a minute from the start of that scan. Added statements shift a seed's history, so that run is not proof by itself.

## What remains

- The simulator must draw no value under which a promise would rightly break, and a `changeLife` of 1 ms is one when a scan is this slow. The one seed in twelve that may have slow links now draws 2 s in its place. In seed 1523 the last lost point came 18 s before the end, so slow scanning may be a cause as well.
- A scan that has lost its point could go on to the last name before it begins again. The difference would then stay small. That has not been tried.
- With the shipped sizes, a scan begins again only if its pulls are a minute apart, its source restarts, or the store makes twice as many changes as it has records meanwhile. No such loop has been seen there.

**Test.** None. `TestACopyThatTakesLongerThanTheLogLastsEnds` covers the shipped `changeLife`.
