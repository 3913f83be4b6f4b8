# A wide sketch bought a small page

**Found by** the simulator's seed 2797.

**How it showed.** A new holder copied for a minute, and was always about 120 records behind. The seed has links of 100 KB/s, and pages of one record.

**Cause.** From 97 missing records on, the source asks for the widest sketches, about 25 KB with each pull. They showed exactly what was missing. But the source sends all of that at once only if the end of its log names every record, and otherwise it sent an ordinary page.
So a pull took a quarter of a second, and moved on by two changes. The group wrote just as fast. With the shipped pages of 256 records, the same waste was a further pull or so.

**Fix.** A page that asks for the widest sketch again has room for as many records as are missing, and for at least the bytes of the sketches, and reads twice as many changes.
Our first try kept the usual bytes, and seed 1523, with pages of 128 bytes, then failed in the same way. The shipped pages have more bytes than any sketch.

Joined pages would not have helped, since the seed draws one for their number. Narrower sketches are left as they were: they cost less, and the simulator's small pages should stay small.

**Test.** `TestAllThatTheWidestSketchShowsComesInOnePage`.

**Cost.** Such a page may have some 400 records in place of 256, as one that is picked from the log already could. A group that writes more than a page for each pull can still [outrun a learner](copy-never-ended.md).
