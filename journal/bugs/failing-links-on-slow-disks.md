# A failing link on slow disks costs an answer

**Found by** the simulator.

**This is still open.** `TestKnownIssueFailingLinksOnSlowDisksCostAnAnswer` shows it.

**How it shows.** With every flush at 150 ms, and a fifth of the packets of one or two nodes lost, a call is refused or late though a sound majority is up.
[One deadline](one-deadline.md) gave such calls more time. An earlier draft of it, with 1.9 s, still missed in 6 of 800 such seeds, where 7 of 600 had.

**Cause.** The traces show two. A sound replica waits a second for the round of a lossy one that it does not suspect, since a lost packet
costs about as much as a flush. And a lossy replica that cannot hear a sound one's round preempts it, and is preempted in turn.

**What was tried.** Both were built and not kept, since their gain was within the noise.

- An acceptor set a higher `Prepare` aside while a round that it could hear was within its phase's time, and a round that only a minority had rejected
  was left as long. Of 400 small seeds, 9 and 14 had an owed call of over 1.3 s, against 11 without. Of 36 with heavy loss, 5 had one of over 1.7 s, against 6.
- Besides that, a rival was given two of this node's flushes and at least 0.5 s, in place of a second since it last asked. The counts were 16 and 6.
  With three to five disks at 450 ms, half of 100 seeds then took too many ballots, where none does now.

A third was kept, since it [mends another bug](cut-during-a-partial-partition.md): a replica whose own links keep breaking no longer takes that for a sign that its rival is dead.
With it 10 of 2,000 seeds miss an answer. In their traces a lossy home's repeats keep sound replicas waiting, or two impaired replicas take turns.

[Shunning a node whose link keeps stalling](lossy-minority-held-up-the-majority.md) mends this on quick disks. On slow ones it gained nothing in four variants, and the worst doubled the misses.

**What is left to try.** Only the proposer counts votes, so a decision that three sound replicas have flushed waits for the lossy one to learn of it.
Acceptors could tell each other their votes when a second replica asks. That is a change of the core.

**Cost.** None, since neither try was kept.
