# An edited founding file of 0.2.0 was believed on an empty disk

**Found by** reading, after [the fix for other founding files](edited-founding-file.md).

**How it showed.** A node with an empty disk ran with a file in which healing had been turned off, and stored that as the map.

**Cause.** Such a file has no checksum, and an empty disk has no map to compare it with.

**Fix.** The node compares it with its neighbours' maps. It starts once one that believes its map has the same, or all have the same file. It exits if they believe only another.

**Test.** `TestAnEditedFoundingFileOfTheLastReleaseIsRefusedOnAnEmptyDisk`.

**Cost.** Such a node starts a second later, and passes no request on until then.
