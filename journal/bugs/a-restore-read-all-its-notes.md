# A restore that went on read a note for each earlier load

**Found by** the simulator's seed 2799.

**How it showed.** With one decision in a load and tiny pages, a restore was interrupted after 300 loads. No later run could learn how far it had come within its 30 s.

**Cause.** Each load leaves a note, and a run read them all to find each group's furthest. A restore of billions of slots leaves as many pages.

**Fix.** The notes count down, so the furthest comes first, and the rest of a group's are skipped.

**Test.** `TestTheProgressOfARestoreIsReadInAPageForEachGroup`. **Cost.** None.
