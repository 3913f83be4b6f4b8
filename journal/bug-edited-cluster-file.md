# An edited cluster file was believed after the first change of members

**How it showed.** A node on an empty disk was given the output of `verdict node map`, edited to have fewer groups. It sent decided
slots to groups that had never heard of them, and 7 of 100 were won again. If the edit also raised `version:`, that map spread and was
stored, and four nodes panicked at every start.

**Cause.** The fingerprint of a founding file is computed from its placement. A later file only quotes it, so the peers saw no edit,
and an empty disk had no stored map to compare with. Gossip took any higher version for decided.

**Fix.** `topology/checksum.go` and `node/clusterfile.go`.

- A later file carries a checksum of all but its addresses, and is refused if that does not match. It is a comment, so 0.1.0 reads the file.
- A later file with no checksum, which 0.1.0 printed or a tool for YAML stripped, is not believed. The node takes its map from its store or
  from another node, and until then refuses every request, and stores and sends nothing. It exits if that map contradicts the file.
- No map with another number or size of groups is learned.

Asking the others about every later file would need no checksum. But when all disks are lost or damaged nobody can be asked, and the
operator would have to vouch for the file in the worst hour.

**Tests.** `TestALaterFileIsRefusedIfMoreThanItsAddressesWasEdited`, `TestANodeOnAnEmptyDiskStopsIfTheClustersMapContradictsItsFile`,
`TestAFileThatClaimsALaterVersionGivesWayToTheDecidedMap` and `TestAMapWithOtherGroupsIsNotLearned`. The simulator gives some new nodes such a file, and finds the planted bug `unchecked-file-believed`.

**Cost.** A line in the file. With a later file that lacks it, a node on an empty disk waits for one other node; if every disk is lost,
the operator adds the line that the log gives after 30 s. At first it gave that at once, and so also for a file that the others were about to refute.
One who computes a new checksum for an edited file is still believed (`TestKnownIssueAnEditedFileWithANewChecksumIsBelieved`),
and so is a node of 0.1.0 that spreads an edited map with the right groups.
