# A directory that was renamed during a downgrade started as behind

**Found by:** not recorded.

**How it showed.** A store ran on this release, was renamed, ran on 0.1.0, and was upgraded again. It then had to catch up; a majority would have needed `accept-loss`.

**Cause.** The lasting counter named another directory, and a lineage that the store did not know as its own, since 0.1.0 keeps no ancestry.

**Fix.** The store already notes its last lineage whose logs have end markers, which is the last before 0.1.0. A counter that names that one is compared by its count alone.

**Test.** `TestADirectoryThatIsRenamedDuringADowngradeIsCurrent`, which imitates 0.1.0. **Cost.** None.
