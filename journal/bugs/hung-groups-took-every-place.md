# Groups without a majority held up the others

**Found by** a test that had been deleted, and [was brought back](../eased-tests.md).

**How it showed.** With the disks of three nodes in seven hung, calls for the groups that still had a majority got `429`.

**Cause.** A node whose disk hangs answers probes, so it counted towards a majority. Each call for a group that had lost its own kept
a place until its deadline, and such calls soon had every place.

**Fix.** A node whose flush has hung for 2 s says so, and a replica that has no majority without such nodes refuses at once (`reachesMajority`).
A node whose reads hang still counts, since it can vote for new slots.

**Test.** `TestGroupsWithoutAMajorityDoNotNarrowTheDoorForThoseWithOne`, with nodes that are stopped and with disks that hang.

**Cost.** Such a group refuses for up to a second after its disks are mended. Until a failure is known, which takes 1.5 s for a link and
2 s for a disk, its calls still keep their places.
