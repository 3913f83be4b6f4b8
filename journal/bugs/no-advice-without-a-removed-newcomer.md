# A group that had lost a disk and a removed newcomer gave no advice

**Found by** random runs of changes of members.

**How it showed.** In random runs of changes of members. A newcomer claimed a seat in a group of three, died and was replaced, and another disk was lost.
The group rightly refused, but said for ever that the others were catching up.

**Cause.** A removed newcomer counted neither as lost nor as away.

**Fix.** The `503` says to start that node on its own disk, and names `accept-loss` for the case that the disk is gone (`node/trouble.go`).

**Test.** `TestAGroupThatLacksADiskAndARemovedNewcomerNamesBothCures`.

**Cost.** None.
