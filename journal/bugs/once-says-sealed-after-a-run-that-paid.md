# `once` said "sealed" after a run that had paid

**Found by** a model-run test of the clients.

**How it showed.** Run 1 paid and lost its reply. Run 2 took over, and declared that nothing happened. After a seal every caller got *sealed*, which says that no run has taken effect.

**Cause.** All four clients looked only at the last record.

**Fix.** They say *sealed* only if they have seen a release for every fencing number. Otherwise they say *unfinished*, and name the first run without one.
That covers a release which a restore has lost, too. The records are unchanged.

**Tests.** `TestASealedNameSaysThatNothingHappenedOnlyIfEveryRunHasRecordedThat`, and two more names in `TestOnceRunsNothingUnderASealAndOwnsUpToARunThatOneOvertook`.

**Cost.** None in speed. Such a name is *unfinished* even if the run that took over knew that the first had done nothing.
