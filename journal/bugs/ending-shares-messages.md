# An ending was searched otherwise than it was replayed

**Found by** the review of 0.1.0.

**How it showed.** With a sender that used its buffer again, a system that made no progress was safe, and a correct one
had a violation that did not replay.

**Cause.** The exhaustive search played endings on `check.Resume`, a kind of run that copied no message.

**Fix.** There is one kind of run, and `Resume` is gone. In a search and a replay alike, an ending sees no budget, no
earlier message and no node but its own. Two of its messages that print alike are an error. And every method replays
what it has found from the text of its trace before it reports it (`search/supervise.go`).

Two more ways to a false "safe" were found after that. An ending was played for only one state of the monitor, which it
can see; it is now played for each. And a sentinel that an ending had put into a node by hand was copied when sent; that
is now an error.

**Test.** `TestAnEndingIsSearchedAsItIsReplayed`, `TestAnEndingIsPlayedForEachStateOfTheMonitor`,
`TestAnEndingThatChangesANodeByHandCannotHaveASentinelCopied`, `TestNoMethodReportsAViolationThatDoesNotReplayFromItsText`.

**Cost.** Each ending begins with a run from the start. `TestAMajorityMakesProgressFromEveryState` took 3.0 s against
2.7, in one run on a busy machine. Its scenarios play 1 to 15% more endings.
