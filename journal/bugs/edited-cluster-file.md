# An edited cluster file was believed after the first change of members

**Found by** the review of 0.1.0.

**How it showed.** A node on an empty disk was given the output of `verdict node map`, edited to have fewer groups. It sent decided
slots to groups that had never heard of them, and 7 of 100 were won again. If the edit also raised `version:`, that map spread and was
stored, and four nodes panicked at every start.

**Cause.** The fingerprint of a founding file is computed from its placement. A later file only quotes it, so the peers saw no edit,
and an empty disk had no stored map to compare with. Gossip took any higher version for decided.

**Fix.** `topology/checksum.go` and `node/clusterfile.go`.

- A later file carries a checksum of all but its addresses, and is refused if that does not match. It is a comment, so 0.1.0 reads the file.
- Anybody can compute that checksum, and at first a file that matched it was believed. Now no later file is. The node takes its map from its store or
  from another node, and until then refuses every request, and stores and sends nothing. It exits if that map contradicts the file.
- It also has the others read the next map's slot, since the version that names it may be decided and known to no node that is up.
- No map with another number or size of groups is learned.

When all disks are lost or damaged nobody can be asked. `accept-loss`, which that needs anyway, then has the node believe its file,
once every node that is in reach, or that shares a group with it and is not named in the command, has said that it has no map, and no file that contradicts this one or is later.

**Tests.** `TestAnEditedFileWithANewChecksumIsNotBelieved` and the rest of `node/clusterfile_test.go`, `TestALaterFileIsRefusedIfMoreThanItsAddressesWasEdited`, and
the script `lost-map`. The simulator gives some new nodes such a file, and finds the planted bug `unchecked-file-believed`.

**Cost.** A line in the file. With a later file, a node on an empty disk passes no request on until it has reached one other node.
A node of 0.1.0 that spreads an edited map with the right groups is still believed, as any node that lies is.

**What the fix broke at first.** A node that had once waited for its map said `awaits_map` again whenever its store was closed, as on a full disk, and `accept-loss`
then announced that it would believe its file. The flag now ends with the opening of the store that waited (`TestANodeThatHasGotItsMapDoesNotAwaitItAgainWhenItsStoreCloses`).
