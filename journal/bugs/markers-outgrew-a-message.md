# Markers outgrew a message

**Found by.** A model-run test of the store.

**How it showed.** After 8,400 retirements of long names, an empty node copied no record and never voted.

**The cause.** A page carried all the markers that its receiver lacked, and each piece of a table all retirements. A link drops a message of over 8 MiB.

**The fix.** A source drops a page with over 2 MiB of retired markers, and sends 1 MiB of them instead. The receiver stores those, so the copy keeps its progress. The core is unchanged, since a page may be lost and a retired marker may come at any time.
A pull's digest could not show that progress, because it also covers seals, which arrive only with the last page. So the receiver tells a digest of its retirements alone, and pages and pieces leave out what that covers.

**The test.** `TestAnEmptyNodeCatchesUpThoughTheMarkersOutgrowAMessage`.

**The cost.** A part takes a second. A replica with over 1,000 retirements sends 300 bytes more with each pull. It needs map format 6.

## What remains

Seals still travelled whole, as did the markers in listings, feeds and backups. [Their fix](seals-and-listed-retirements-outgrew-a-message.md) has replaced this one.
