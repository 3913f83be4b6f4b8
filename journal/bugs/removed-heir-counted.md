# A removed newcomer was counted by its last page

**Found by:** not recorded.

**How it showed.** A group that needed a `vouch` said for ever that "the others are catching up", in about one run in
sixteen.

**Cause.** A newcomer that had copied its seat's old holder was then removed. Its last page still counted as a current
disk in the explanation, though not in any vote.

**Fix.** A node to which the map gives no part in the seat is left out of the count (`node/trouble.go`), whether it had voted or not.
One that [stays for the seat's sake](removed-newcomer-counted-as-dead.md) runs its replica, and counts.

**Test.** The refusals that `TestAGroupThatWaitsForARemovedNewcomerNamesBothCures` requires. It meets this case only in some runs.

**Cost.** None.
