# Evidence that a disk is current

A replica may vote at once only if its disk holds all that it ever confirmed. Pebble cannot say: it opens a cut log, a
cut manifest or last week's backup without an error. Commits can go missing in three places, and each has its own check.
What this entry calls the *mark* is now the *rollback counter*.

| missing from | check | when | cost |
|---|---|---|---|
| the end | a mark outside the data directory | at Open | one 48-byte write a commit, to memory |
| the middle | a tally of all commits | at Open | one small key a commit |
| inside a table | block checksums; each group's digest | at each read; in the scrub | none before voting |

## The end: a mark

The mark is a small file that counts the flushes, and names the *lineage* that they belong to (below). A node flushes,
then moves the mark, and only then replies. The file is named by cluster and node, so a copy of the data that is started
from another path meets the same mark, and it counts only within one boot unless it is synced.

A count alone is not enough. Restore a backup from flush 10, catch up and run to 15; then restore one from flush 20 of
the abandoned history, and it has "reached the mark". So each opening of the store draws a random number, its lineage,
and counts are compared only within one. That opens a gap: a crash between the opening commit and its mark would leave
an honest disk with a lineage that the mark has never heard of. The opening commit therefore also records the mark that
it was judged against, and a disk that names the very mark still standing is accepted. Nothing can have been confirmed
since that mark.

Opening the store moves the mark, and so destroys the evidence. If the disk was found old or doubtful, that finding goes
into the opening commit. It is stored as a flush number, and applies to each group whose header is older. That is one
write for all groups, and covers those that the old copy never heard of.

We use `pwrite` rather than `mmap`, which would add a way to die (SIGBUS); we did not measure the difference. A node
that cannot write its mark does not start: running on would leave an old mark standing, to vouch for an old copy later.

## The middle: a tally

A cut manifest can lose a table while the newest log survives, so the flush count matches and a third of the records are
gone. Recounting each group would show it, but takes 4 to 6 s for 5 million records, more than a whole restart may.

Instead each commit draws a random token. It writes the running sum, and hands the token to Pebble's merge operator,
which sums the tokens that it really has. Tables and logs hold whole commits, so any loss makes the sums differ. That is
two reads, whatever the size, and needs no mark.

## Do the tests notice?

A property test kills the store at any write of Open or Commit, reboots it, and hands it any disk that it ever had. We
broke the store in eight ways: no tally, one lineage for ever, no record of the judged mark, doubt not kept, mark not
advanced, no sync, cursors matched without their digest, and a scan that ends at the head. Seven failed a test. The
judged mark did not, because no failing write of the data directory falls in its gap; it now has a test of its own.

## What this cannot see

- A mark restored together with the data, as in a snapshot of a running machine's memory.
- Without [the seal and the lasting counter](bugs/a-copy-was-current.md), which came later: a node that runs with one mark
  directory, then another, then the first again on a backup from that first time.
- Whoever can write the mark's directory can forge a mark. The default one is created for the user alone. At first its
  owner was not checked if it was already there; now a node refuses one that others could write.

## Wrong guesses

- **"An empty directory at another path is a new node."** The mark holds the path, and an empty store elsewhere was
  called new, so that one cluster file could be run again from scratch. A mistyped `--data` in a unit shared by all five
  therefore founded the cluster again, and a decided slot gave a second `201`. A test even pinned the exception. Now an
  empty store is new only where no mark shows an earlier run. Refusing to start would be kinder, since the mark would not
  move and the real directory would stay current; but the same command line must serve after the loss of a disk.
- **"A mark from before a reboot says nothing."** It may have slipped back, so it cannot show a disk to be current. But it
  cannot have run ahead, so a disk that has not reached it is old. Ignoring it left the same hole open for a volume that
  is not mounted after a reboot. The same goes for a mark of another disk format.
- About the tests, see above: the property test could not reach the gap that the judged mark closes.
