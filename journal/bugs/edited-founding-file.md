# A node started with an edited founding file

**Found by** a model-run test of the operator's tools.

**How it showed.** Healing and a zone were edited in one node's file of version 0. After a drain had made version 1, every node had the edit in its map.

**Cause.** Such a file had no checksum, and only its placement and homes were compared with the stored map.

**Fix.** A founding file of format 4 needs a checksum. One of any format must equal the stored founding map in all but its addresses. An earlier release's file on an empty disk was [a bug of its own](old-founding-file-on-an-empty-disk.md).

**Test.** `TestAFoundingFileIsRefusedIfMoreThanItsAddressesWasEdited`, `TestAFoundingFileWithoutAChecksumIsComparedWithTheStoredOne`.

**Cost.** One more line in the file. A node that has run with such an edit needs its file restored.
