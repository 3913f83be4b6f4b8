# An ending was searched otherwise than it was replayed

**How it showed.** With a sender that used its buffer again, a system that made no progress was safe, and a correct one
had a violation that did not replay.

**Cause.** The exhaustive search played endings on `check.Resume`, a kind of run that copied no message.

**Fix.** There is one kind of run, and `Resume` is gone. In a search and a replay alike, an ending sees no budget, no
earlier message and no node but its own. Two of its messages that print alike are an error. And every method replays
what it has found from the text of its trace before it reports it (`search/supervise.go`).

**Test.** `TestAnEndingIsSearchedAsItIsReplayed`, `TestNoMethodReportsAViolationThatDoesNotReplayFromItsText`.

**Cost.** Each ending begins with a run from the start. `TestAMajorityMakesProgressFromEveryState` took 3.0 s against
2.7, in one run on a busy machine.
